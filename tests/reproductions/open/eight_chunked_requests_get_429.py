"""Steps: a client has 8 requests `POST /v1/entries` of 34 bytes in progress, with `Transfer-Encoding: chunked`.
--control sends `Content-Length`.

Expected: LIM3, status 429 only beyond 512 requests; "a request counts once more per 512 KiB of body".

Got: the eighth gets 429.

Cause (by reading): `admit_request` in crates/shardfeed-api/src/access.rs counts a body of unknown length as 65 requests.
"""

import http.client
import sys
import time

from driver import Node, report_failures

IS_CONTROL = "--control" in sys.argv
BODY = b'{"purpose":"posts","content":{}}  '

node, connections = Node("node"), []
for _ in range(8):
    connection = http.client.HTTPConnection(node.api["url"].removeprefix("http://"))
    connection.putrequest("POST", "/v1/entries")
    connection.putheader("Authorization", f"Bearer {node.api['token']}")
    connection.putheader(
        *(("Content-Length", len(BODY)) if IS_CONTROL else ("Transfer-Encoding", "chunked"))
    )
    connection.endheaders()
    connections.append(connection)
time.sleep(1)
statuses = []
for connection in connections:
    connection.send(BODY if IS_CONTROL else b"%x\r\n%s\r\n0\r\n\r\n" % (len(BODY), BODY))
    statuses.append(connection.getresponse().status)
report_failures("requests with status 429, of 8", statuses.count(429))
