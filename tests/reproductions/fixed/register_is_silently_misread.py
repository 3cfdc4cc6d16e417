"""Registers as Chinese offices keep them, saved as GBK. Each must give the listed names and villages, or be refused with its line."""

from driver import Node, report_failures

CASES = [
    ("two members per row", "姓名,村,姓名,村\n左一,丁村,右一,丁村\n", ["右一", "左一"], ["丁村"]),
    (
        "unclosed quote in an ignored column",
        '姓名,村,备注\n引一,戊村,"老户\n引二,戊村,\n',
        ["引一", "引二"],
        ["戊村"],
    ),
    (
        "names padded for alignment",
        "姓名,村\n张\u3000三,乙村\n李  四,乙 村\n",
        ["张三", "李四"],
        ["乙村"],
    ),
    ("errors of formulas", "姓名,村\n#N/A,己村\n公一,#REF!\n", [], []),
    ("signature row", "姓名,村\n甲一,庚村\n制表人：王五,日期：2026-1-1\n", ["甲一"], ["庚村"]),
    ("number that Excel rounded", "姓名,村,编号\n钱一,丙村,4.20101E+17\n", [], []),
]
failure_count = 0
for index, (description, text, expected_names, expected_villages) in enumerate(CASES):
    office = Node(f"office{index}")
    office.call("PUT", "/v1/community", {"name": "五羊"})
    status, _ = office.send_bytes("POST", "/v1/community/register", text.encode("gbk"))
    names = sorted(card["name"] for card in office.call("GET", "/v1/community/cards")["cards"])
    villages = [row["name"] for row in office.call("GET", "/v1/community")["community"]["villages"]]
    if status != 400 and (names, villages) != (expected_names, expected_villages):
        print(description, names, villages)
        failure_count += 1
report_failures("misread registers", failure_count)
