# Nicknames, photos and pinyin

Every name had eight hexadecimal digits beside it, every avatar was an initial, and a member of a group of 500 could be found only by scrolling. [Names](../docs/names.md) has the result.

## What carries a photo

| Option | Result |
|---|---|
| A public file that the profile names | Fetching it tells the relay who shares a group with whom, which the names in groups were designed to avoid |
| A file of the group that a record names | Only content entries make a mirror keep a file, so the photo would need its owner online |
| The bytes in a record of each group | A phone in 40 groups of 267 members would store up to 21 MB at 2 kB each, about three weeks of its text |
| **The same, written with the user's first message there** | Chosen. The cost follows the members who write, beside whose messages the photo is shown. |

The figures are estimates; only the last option was built. The version of a photo's record is the timestamp of its profile, so a stale device's message does not bring an old photo back.
A stale device could still write a group's first photo while another removed it, and that stayed until the user's next message. Each device now compares its user's arriving photos with the profile.

## Remarks stay out of `author_name`

Substituting the remark in the node would have served every client at once. But the app copies that name into a mention, and the CSV of a list is passed around, so "the one who owes me" would reach the group.

## When an id is shown

Within a group, names are compared with those of its members. A direct chat has no useful scope of its own: the common fraud is a stranger who copies the name of someone from a group. It is therefore
compared with the members of all chats, and that index of about 10,000 names is kept for 60 s.

## Pinyin

| Option | Result |
|---|---|
| A dictionary in the node | Every browser device would download it with the engine, for a filter that only a screen uses |
| **The browser's collation, and the first character of each of 399 syllables** | Chosen: about 4 kB |

With CLDR 48, the table gives the default reading of `pypinyin` for 6,703 of the 6,763 characters of GB 2312, and for 20,490 of all 20,902 from U+4E00 to U+9FA5. Nearly all of the 60 others have two
readings. A second table adds 45 readings that occur in names and places, such as 曾 `zeng`, 单 `shan` and 解 `xie`. Safari and Android's WebView were not tested.
