"""Writes the weighted samples for the example `train`, and held-out files for `evaluate` and the lab.

Usage: prepare_samples.py SOURCES OUTPUT_DIRECTORY

SOURCES holds a directory for each repository in README.md, under the repository's name.
"""

# Lists of words are shorter as strings.
# ruff: noqa: SIM905

import base64
import csv
import io
import json
import random
import re
import sys
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from xml.etree import ElementTree

SOURCES = Path(sys.argv[1])
OUTPUT_DIRECTORY = Path(sys.argv[2])
RNG = random.Random(1)

# One sender wrote a tenth of the English messages.
MAX_TRAINING_MESSAGES_PER_SENDER = 1500
MAX_HELD_OUT_MESSAGES_PER_SENDER = 300
# Roughly by frequency.
EMOJI = (
    "👍 😂 🙏 ❤️ 😊 🌹 🤣 😭 👌 😄 🎉 👏 😍 😁 💪 😅 🥰 🤝 😘 🙂 😀 🤦 😢 🔥 ☺️ 🤔 😆 🙄 😉 🤗 😔 😎 😮 ✅ 🧧 🎂 🌸 "
    "💐 ☀️ 🌧️ ⚠️ 📢 ✨ 💯 😡 😱 😴 😋 🥺 😳 👀 👋 ✌️ 🙌 💕 💔 🎁 🍵 🌾 🌱 🌽 🐷 🐔 🚜 🏠 ❗ ❓ ❌ 📍 👍🏻 🙏🏻"
).split()
EMOJI_WEIGHTS = [1 / rank for rank in range(1, len(EMOJI) + 1)]
# The keys and types of features that the app lacks, so that they can be added without a new model.
TYPES = "reaction edit recall poll vote signup notice pin confirmation forward location".split()
ID_KEYS = (
    "target reply_to quote quote_author edits replaces forwarded_from poll_id entry_id user_id "
    "group_id author id"
).split()
TEXT_KEYS = "text title question name about body caption note label description".split()
NUMBER_KEYS = "issued_at expires_at closes_at timestamp count version index amount".split()
FLAG_KEYS = "is_urgent urgent mentions_everyone is_multiple is_closed is_all_clear".split()


def read_zip(path: Path) -> bytes:
    with zipfile.ZipFile(path) as archive:
        return archive.read(archive.namelist()[0])


def read_json(path: Path):
    return json.loads(read_zip(path) if path.suffix == ".zip" else path.read_bytes())


def generate_placeholder(match: re.Match) -> str:
    """Returns a value for a placeholder of the SMS corpus's anonymization."""
    hour, minute = RNG.randrange(24), RNG.randrange(0, 60, 5)
    values = {
        "#": str(RNG.randrange(10 ** RNG.choice([2, 2, 2, 3, 3, 4, 8, 11]))),
        "DECIMAL": f"{hour}.{minute}",
        "TIME": f"{hour}:{minute:02}",
    }
    return values.get(match[1], "")


def split_sms(name: str) -> dict[str, list[str]]:
    """Divides the senders into 70% for training, 10% for tuning and 20% for the test."""
    senders = defaultdict(list)
    for message in ElementTree.fromstring(read_zip(SOURCES / "nus-sms-corpus" / name)):
        text = re.sub(r"<(#|[A-Za-z]+)>", generate_placeholder, message.findtext("text"))
        senders[message.findtext("source/userProfile/userID")].append(text)
    parts = defaultdict(list)
    for sender, texts in senders.items():
        part = (["test"] * 2 + ["tuning"] + ["training"] * 7)[zlib.crc32(sender.encode()) % 10]
        is_training = part == "training"
        limit = (
            MAX_TRAINING_MESSAGES_PER_SENDER if is_training else MAX_HELD_OUT_MESSAGES_PER_SENDER
        )
        parts[part] += RNG.sample(texts, min(len(texts), limit))
    return parts


def select_texts(texts: Iterable[str], character_count: int) -> list[str]:
    """Returns distinct texts in random order, with at most `character_count` characters."""
    distinct = list(dict.fromkeys(filter(None, map(str.strip, texts))))
    RNG.shuffle(distinct)
    selected = []
    for text in distinct:
        character_count -= len(text)
        if character_count < 0:
            break
        selected.append(text)
    return selected


def join_words(words: list[str], weights, separators: list[str], count: int) -> list[str]:
    """Returns `count` random sequences. They teach the model the words, and no order of words."""
    drawn = iter(RNG.choices(words, weights, k=8 * count))
    return ["".join(next(drawn) + RNG.choice(separators) for _ in range(8)) for _ in range(count)]


def list_sources(sms: dict) -> list[tuple[Iterable[str], int, float]]:
    """Lists each source's texts, the most characters to take, and their total weight in millions."""
    chitchat = read_json(SOURCES / "chitchat-dataset/chitchat_dataset/dataset.json").values()
    chitchat = [item["text"] for chat in chitchat for turn in chat["messages"] for item in turn]
    topical = read_json(SOURCES / "Topical-Chat/conversations/train.json").values()
    topical = [item["message"] for chat in topical for item in chat["content"]]
    kdconv = map(read_json, sorted(SOURCES.glob("KdConv/data/*/train.json")))
    kdconv = [item["message"] for chats in kdconv for chat in chats for item in chat["messages"]]
    crosswoz = read_json(SOURCES / "CrossWOZ/data/crosswoz/train.json.zip").values()
    crosswoz = [item["content"] for chat in crosswoz for item in chat["messages"]]
    smile = map(read_json, sorted(SOURCES.glob("smile/data/*.json")))
    smile = [item["content"] for chat in smile for item in chat if item["role"] == "client"]
    tencent = (SOURCES / "RetrievalBased_Chatbot/data_Q.txt").read_text().replace(" ", "")
    tatoeba = (SOURCES / "Keras_tutorial/cmn-eng/cmn.txt").read_text().splitlines()
    tatoeba = [line.split("\t") for line in tatoeba]
    jieba = [line.split() for line in (SOURCES / "jieba/jieba/dict.txt").read_text().splitlines()]
    jieba = [row[0] for row in jieba], [int(row[1]) for row in jieba]
    rural_zh, rural_en = (
        Path(__file__).with_name(f"rural-{language}.txt").read_text().split()
        for language in ("zh", "en")
    )
    # Private-use letters stand for any alphabet that the model lacks.
    letters = {ord("a") + index: 0xE000 + index for index in range(26)}
    return [
        (sms["zh"]["training"], 10**7, 0.9),
        (tencent.splitlines(), 10**7, 0.3),
        ([row[1] for row in tatoeba], 10**7, 0.25),
        (smile, 5 * 10**6, 0.5),
        (kdconv, 10**7, 0.3),
        (crosswoz, 10**6, 0.15),
        (join_words(*jieba, [""] * 6 + ["，"], 300_000), 10**7, 0.7),
        (join_words(rural_zh, None, [""] * 3 + ["，", "的", "了"], 4000), 10**7, 0.06),
        (sms["en"]["training"], 10**7, 0.7),
        (chitchat, 8 * 10**6, 0.9),
        (topical, 3 * 10**6, 0.3),
        ([row[0] for row in tatoeba], 10**7, 0.2),
        (join_words(rural_en, None, [" ", " the ", " and "], 1000), 10**7, 0.02),
        ([text.lower().translate(letters) for text in chitchat[:5000]], 10**5, 0.01),
    ]


def generate_id() -> str:
    return RNG.randbytes(32).hex()


def generate_attachments(name: str) -> list[dict]:
    """Returns the attachments of one file, with the keys in the app's order."""

    def describe_file(name: str, media_type: str, **details) -> dict:
        size = int(RNG.lognormvariate(11.5, 1.3))
        return {
            "blob_id": generate_id(),
            "size": size,
            "name": name,
            "media_type": media_type,
            **details,
        }

    kind = RNG.random()
    if kind < 0.5:
        extension, subtype = RNG.choice(
            [("webm",) * 2] * 3 + [("m4a", "mp4"), ("ogg",) * 2, ("wav",) * 2]
        )
        return [
            describe_file(f"voice.{extension}", f"audio/{subtype}", duration_s=RNG.randrange(1, 60))
        ]
    if kind < 0.9:
        extension, subtype = RNG.choice([("jpg", "jpeg")] * 4 + [("webp",) * 2, ("png",) * 2])
        width, height = RNG.sample(
            [RNG.choice([1280, 1600]), RNG.choice([720, 960, 1200, RNG.randrange(2000)])], 2
        )
        preview = base64.b64encode(RNG.randbytes(75)).decode()
        file = f"photo.{extension}", f"image/{subtype}"
        picture = describe_file(*file, width=width, height=height, preview=preview)
        return [picture] + [describe_file(*file, is_original=True)] * (RNG.random() < 0.1)
    office = "application/vnd.openxmlformats-officedocument."
    files = [
        ("video.mp4", "video/mp4"),
        (f"{name}.pdf", "application/pdf"),
        (f"{name}.txt", "text/plain"),
        (f"{name}.docx", office + "wordprocessingml.document"),
        (f"{name}.xlsx", office + "spreadsheetml.sheet"),
        (name, "application/octet-stream"),
    ]
    return [describe_file(*RNG.choice(files))]


def generate_member(text: str, words: list[str]) -> tuple[str, object]:
    """Returns a key and a value of a future feature or of another program."""
    unknown_key = "_".join(RNG.sample(words, RNG.choice([1, 1, 2])))

    def choose_key(keys: list[str]) -> str:
        return unknown_key if RNG.random() < 0.35 else RNG.choice(keys)

    count = RNG.choice([1, 1, 2, 3])
    number = RNG.choice(
        [RNG.randrange(10), RNG.randrange(1000), RNG.randrange(17 * 10**11, 22 * 10**11)]
    )
    members = [
        (choose_key(ID_KEYS), generate_id()),
        (choose_key(TEXT_KEYS), text[:12]),
        (choose_key(NUMBER_KEYS), number),
        (choose_key(FLAG_KEYS), RNG.choice([True, True, False, None])),
        (choose_key(["mentions"]), [generate_id() for _ in range(count)]),
        (choose_key(["options"]), [text[index * 4 :][:4] for index in range(count + 1)]),
        (choose_key(["choices"]), sorted(RNG.sample(range(6), count))),
        (choose_key(["emoji", "reaction"]), RNG.choices(EMOJI, EMOJI_WEIGHTS)[0]),
        (choose_key(["quote", "forward"]), {"entry_id": generate_id(), "author": generate_id()}),
        (
            choose_key(["preview", "waveform"]),
            base64.b64encode(RNG.randbytes(RNG.randrange(30, 200))).decode(),
        ),
        (
            choose_key(["url"]),
            f"https://www.{RNG.choice(words)}.{RNG.choice(['com', 'cn'])}/{RNG.choice(words)}",
        ),
    ]
    return RNG.choices(members, [8, 3, 3, 2, 3, 1, 1, 3, 1, 0.5, 0.5])[0]


def format_json(content: dict) -> str:
    return json.dumps(content, ensure_ascii=False, separators=(",", ":"))


def generate_content(text: str, words: list[str]) -> str:
    """Returns `text` in one of the shapes that entries have."""
    if RNG.random() < 0.06:
        emoji = RNG.choices(EMOJI, EMOJI_WEIGHTS)[0]
        if RNG.random() < 0.1:
            emoji = chr(RNG.randrange(0x1F300, 0x1FB00))
        text = RNG.choice([text, text, ""]) + emoji * RNG.choice([1, 1, 1, 2, 3])
    content, shape = {"text": text}, RNG.random()
    if shape < 0.03:
        content |= {"reply_to": generate_id(), "reply_to_author": generate_id()}
    elif shape < 0.07:
        content = {
            "text": RNG.choice([text, "", ""]),
            "attachments": generate_attachments(text[:6]),
        }
    elif shape < 0.085:
        content = {"target": generate_id()}
    elif shape < 0.087:
        content = {"name": text[:3], "about": text}
    elif shape < 0.15:
        content = RNG.choice(
            [content, {"type": RNG.choice(TYPES)}, {"type": RNG.choice(TYPES), **content}, {}]
        )
        content |= dict(generate_member(text, words) for _ in range(RNG.choice([1, 1, 2, 3])))
    style = RNG.random()
    if style < 0.01:
        # Python's default.
        return json.dumps(content)
    # The command line and the Rust API sort the keys.
    return format_json(json.loads(json.dumps(content, sort_keys=style < 0.1)))


def write_lines(name: str, lines: Iterable[str]) -> None:
    (OUTPUT_DIRECTORY / name).write_text("".join(f"{line}\n" for line in lines))


def write_held_out(name: str, texts: Iterable[str]) -> None:
    """Writes the texts for the lab, and their contents for `evaluate`."""
    texts = list(filter(None, (" ".join(text.split()) for text in texts)))
    write_lines(f"{name}.txt", texts)
    write_lines(f"{name}.jsonl", (format_json({"text": text}) for text in texts))


def read_reviews(data: bytes) -> list[str]:
    rows = csv.DictReader(io.StringIO(data.decode("utf-8-sig")))
    return select_texts((row["review"] or "" for row in rows), 500_000)


def main() -> None:
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    sms = {
        "zh": split_sms("smsCorpus_zh_xml_2015.03.09.zip"),
        "en": split_sms("smsCorpus_en_xml_2015.03.09_all.zip"),
    }
    for language, parts in sms.items():
        write_held_out(f"tuning-sms-{language}", parts["tuning"])
        write_held_out(f"test-sms-{language}", parts["test"])
    reviews = SOURCES / "ChineseNlpCorpus/datasets"
    hotels = (reviews / "ChnSentiCorp_htl_all/ChnSentiCorp_htl_all.csv").read_bytes()
    write_held_out("tuning-hotels-zh", read_reviews(hotels))
    shopping = read_zip(reviews / "online_shopping_10_cats/online_shopping_10_cats.zip")
    write_held_out("test-shopping-zh", read_reviews(shopping))
    camping = read_json(SOURCES / "CaSiNo/data/split/casino_train.json")
    camping = [item["text"] for chat in camping for item in chat["chat_logs"]]
    write_held_out("test-camping-en", (text for text in camping if not text.endswith("-Deal")))

    words = sorted(set(re.findall(r"\b[a-z]{3,9}\b", " ".join(sms["en"]["training"]))))
    samples = []
    for texts, character_count, total_weight in list_sources(sms):
        texts = select_texts(texts, character_count)
        weight = total_weight * 1e6 / sum(map(len, texts))
        print(f"{len(texts)} texts, {sum(map(len, texts))} characters, weight {weight:.2f}")
        samples += (f"{weight:.4f}\t{generate_content(text, words)}" for text in texts)
    write_lines("samples.tsv", samples)


main()
