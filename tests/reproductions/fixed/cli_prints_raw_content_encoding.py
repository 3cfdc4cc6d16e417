"""Steps: an author publishes a Chinese post and profile with Python's json.dumps, which writes \\uXXXX escapes, and an
entry whose JSON has CR and LF between its members. A follower prints them with the CLI.
--control publishes compact UTF-8.

Expected (no promise id; `escape_text`: "another user's text cannot control the terminal"): the text output shows the
Chinese characters, and the output of --json is one line without control characters.
Got: `entries --purpose profile` prints \\u8336\\u53f6, and --json prints the other user's CR and LF unescaped,
so the response spans several lines. 2 of 2 runs. Regression: fc745e9 passes.
Cause: `parse_response` in crates/shardfeed-cli/src/commands/output.rs and `print_response` in context.rs keep the
bytes of `content`, including its whitespace and escapes.
"""

import json
import subprocess
import sys

from driver import Node, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv
author = Node("author")
reader = Node("reader", author)
reader.follow(author)


def publish_content(purpose: str, content: str) -> str:
    body = f'{{"purpose":"{purpose}","content":{content}}}'.encode()
    return json.loads(author.send_bytes("POST", "/v1/entries", body)[1])["entry_id"]


def read_output(*arguments: str) -> str:
    return subprocess.check_output(
        [reader.binary, "--data-dir", reader.directory, *arguments]
    ).decode()


entry_id = publish_content("posts", json.dumps({"text": "茶叶"}, ensure_ascii=not IS_CONTROL))
publish_content("profile", json.dumps({"name": "茶叶"}, ensure_ascii=not IS_CONTROL))
publish_content("posts", '{"text":"a","count":1}' if IS_CONTROL else '{\n"text":"a",\r"count":1}')
wait_until(
    lambda: len(reader.list_all("entries", author=author.user_id)) == 3, "the entries arrive"
)
checks = {
    "entry is readable": "茶叶" in read_output("entry", entry_id),
    "profile entry is readable": "茶叶" in read_output("entries", "--purpose", "profile"),
    "--json has no CR or LF": not {"\r", "\n"}
    & set(read_output("--json", "timeline").rstrip("\n")),
}
print(checks)
report_failures("failed checks", list(checks.values()).count(False))
