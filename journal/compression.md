# Compressing content

## Problem

In `valley-rejoin` an entry took 387 bytes of the relays' uplinks, and 254 of them were content. The lab's random text hid that real text compresses.
Messages are short, about 55 bytes of JSON, and each must be decodable alone, so a compressor can only gain from what it knows in advance.

## Options

Both were trained on the same [weighted samples](../crates/shardfeed-compression/training/README.md), and pad to 8 bytes. A content that does not shrink counts as it is.
Commit 5c4b1b7d holds both; zstd is in `benchmarks/zstd-content`. It ran at level 19, with one byte in place of its frame and block headers.

| Stored size, as a share of the JSON | Mean JSON | zstd, dictionary of 112 kB | zstd, 340 kB | Context model |
|---|--:|--:|--:|--:|
| Chinese SMS, held-out senders | 54 B | 0.643 | 0.614 | **0.305** |
| English SMS, held-out senders | 63 B | 0.741 | 0.703 | **0.385** |
| Six of those Chinese messages joined | 275 B | 0.522 | 0.487 | **0.309** |
| Another domain: Chinese shop reviews | 181 B | 0.592 | 0.550 | **0.335** |
| Another domain: English negotiations about camping supplies | 104 B | 0.601 | 0.551 | **0.294** |
| A reply, with two ids | 217 B | 0.584 | 0.586 | **0.377** |
| A like | 77 B | 0.766 | 0.779 | **0.519** |
| A reaction | 110 B | 0.631 | 0.649 | **0.364** |
| A voice note | 181 B | 0.434 | 0.438 | **0.221** |
| A photo with its preview | 304 B | 0.604 | 0.580 | **0.395** |
| Five unknown keys, three ids and a text | 324 B | 0.661 | 0.659 | **0.465** |
| Four sentences in Russian, Thai, Japanese and Spanish | 90 B | 0.854 | 0.808 | **0.494** |
| The lab's random Base64 | 222 B | 0.867 | 0.867 | 1.000 |

| Cost | zstd, 112 kB | zstd, 340 kB | Context model |
|---|--:|--:|--:|
| Data, with Brotli | 48 kB | 163 kB | 143 kB |
| To compress a Chinese SMS | 15 µs | 18 µs | 3 to 5 µs |
| To decompress it | 0.3 µs | 0.3 µs | 2.2 to 2.6 µs |
| To decompress an English SMS | 0.4 µs | 0.3 µs | 4.1 to 4.8 µs |

Times are from one core of a busy server. zstd's code adds 87 kB of WebAssembly with Brotli.

No slow phone was at hand. As a stand-in, the model's WebAssembly build ran in Node.js with only the baseline compiler: it parses the model once in 12 ms
and 2.8 MB of memory, and decompresses a Chinese SMS in 4.8 µs (2.0 µs with the optimizing compiler). A page of 50 messages thus takes a quarter of a millisecond.
Verifying, storing and forwarding decompress nothing, and the model is parsed at its first use. A device's processor time in `valley-300-real` was 0.53 s with
compression and 0.52 s without.

**The context model was chosen.** It halves what zstd leaves, and its slower decoding does not show.

## The size of the model

The trainer keeps an n-gram if it shortens the samples by a least gain. These ratios are on the tuning set: other senders, and hotel reviews.

| Least gain, in nats | Share of each count that is discounted | N-grams | With Brotli | Chinese SMS | English SMS | Hotel reviews |
|--:|--:|--:|--:|--:|--:|--:|
| 5 | 2% | 255,942 | 357 kB | 0.297 | 0.373 | 0.328 |
| 10 | 2% | 155,683 | 223 kB | 0.299 | 0.379 | 0.330 |
| 20 | 2% | 93,466 | 139 kB | 0.303 | 0.389 | 0.334 |
| 10 | 0.2% | 159,994 | 230 kB | 0.297 | 0.371 | 0.328 |
| **20** | **0.1%** | **96,080** | **143 kB** | **0.301** | **0.381** | **0.332** |
| 40 | 0.2% | 58,708 | 91 kB | 0.306 | 0.395 | 0.338 |

A further 87 kB would save 0.2 bytes of a Chinese message, beside a signature of 64. N-grams of 8 symbols with a larger discount gained nothing.

## Other decisions

| Question | Choice | Instead of |
|---|---|---|
| Ids and keys | The JSON is coded as text. The model learned the keys from samples, and a run of 32 hexadecimal digits is one symbol anywhere. | Parsing it. A table of keys knows nothing of later ones, and must restore white space, order and escapes. |
| How a reader knows | A code of the payload header that was invalid: a `Close` with a body | A first byte that UTF-8 lacks. It costs a byte of about 17, and `publish_bytes` has always accepted any bytes, so an old entry could be misread. |
| Expansion | At most 8 times, and 64 KiB | Only the 64 KiB. Quotas count stored bytes, so 8 bytes could then have cost a relay 64 KiB of indexing. |
| Filler | A content with one character 100 times in a row stays uncompressed, and a `text` is never taken for Base64 | Compressing them. Dozens of tests of links and quotas send such texts, and would have passed with a fraction of their load. Only the encoder has these rules. |
| The lab's default | Compression is off without a corpus | Relying on the rule above. The shortest random texts would still lose their JSON framing. |

## What failed

- The first estimate of the weights diverged. A symbol that every child context lists is always excluded in the parent, so its discounted counts had no
  occasion to be chosen, and the likelihood grew with its weight. Those counts now enter the parent without exclusion.
- Discounting 2% of each count was meant to help on other authors. It was worse on all three sets, probably because each character of `{"text":"` paid it.
- Without its `std` feature, `constriction` does not build for the browser, because it is also a `cdylib`.
- Compression would have blinded the searches for plaintext: the checks of P3 and of deletion, and the tests that damage a store where they find a text.
  They now search for the stored form too, or run with `no_compression`.

## The training text

No corpus of rural chat with usable terms was found. The model has SMS and chat, everyday sentences, the frequencies of a broad vocabulary, and a list of rural words.
Its ratio on real rural chat is unmeasured; the shop reviews are the nearest evidence. Common Voice's sentences (CC0) could not be obtained here.
The SMS corpus has no license file. Its authors' announcement calls it "free for all communities to use", and others quote their paper as "copyright-free for unlimited use";
that sentence was not read in the paper itself.

## In the lab

These are single runs of `valley-300-real` with the held-out Chinese SMS, on a machine with several times more load than cores. Trust the bytes, not the seconds.
The first four rows precede the router's labelled chunks.

| Contents | Compression | Bound, MB | From relays, MB | Of that, to LANs of 2 to 4 devices | Bound | p99 |
|---|---|--:|--:|--:|--:|--:|
| Natural lengths, a tenth replies, mirrored | Off | 8.86 | 15.2 | 5.40 | 15.0 s | 32.3 s |
| | On | 5.36 | 12.4 | 3.81 | 8.2 s | 30.9 s |
| The scenario's lengths, no replies, no mirrors | Off | 22.31 | 28.3 | 11.36 | 43.0 s | 60.3 s |
| | On | 9.49 | 20.1 | 5.76 | 16.2 s | 44.5 s |
| Natural lengths again, at 1b664b84 | Off | 8.86 | 14.2 | 5.27 | 15.0 s | 30.9 s |
| | On | 5.36 | 11.9 | 3.62 | 8.2 s | 29.7 s |

At natural lengths the bound fell by 40%, but the uplinks carried only 16 to 18% less, against a target of 30%. Small LANs received 29 to 31% less. The two LANs of about 110 devices
received 2.3 to 2.5 times their bound with compression, and 1.3 to 1.7 times without. The cause was [claims that timed out](second-copies.md) while their replies queued on the LAN.
