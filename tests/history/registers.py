"""The model against which reads are checked: causal last-writer-wins registers.

A message, edit, reaction, vote, row, pin, report, mute, nickname or official post is one register. Every
written value is unique, except None, which is the initial value and the result of a deletion.
"""

import threading
from collections import defaultdict
from dataclasses import dataclass, field

# (kind, group_id or "community", further parts that depend on the kind)
Key = tuple[str, ...]


@dataclass(eq=False)
class Write:
    value: object
    # The writes of the same register that the writing device had acknowledged or shown.
    predecessors: frozenset["Write"] = frozenset()
    is_refused: bool = False


INITIAL_WRITE = Write(None)


@dataclass
class Knowledge:
    """The writes that a device has acknowledged or shown since its last restore."""

    writes: dict[Key, set[Write]] = field(default_factory=dict)

    def add_write(self, key: Key, write: Write) -> None:
        self.writes[key] = self.writes.get(key, set()) | {write} | write.predecessors

    def merge_knowledge(self, other: "Knowledge") -> None:
        for key, writes in list(other.writes.items()):
            self.writes[key] = self.writes.get(key, set()) | writes


class Registers:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.writes: dict[Key, list[Write]] = defaultdict(lambda: [INITIAL_WRITE])

    def begin_write(self, key: Key, value: object, knowledge: Knowledge) -> Write:
        write = Write(value, frozenset({INITIAL_WRITE, *knowledge.writes.get(key, ())}))
        with self.lock:
            self.writes[key].append(write)
        return write

    def list_keys(self) -> list[Key]:
        with self.lock:
            return list(self.writes)

    def list_permitted_writes(self, key: Key, knowledge: Knowledge) -> list[Write]:
        """Returns the writes that were not refused, and that no write in knowledge replaces."""
        replaced = set().union(*(write.predecessors for write in knowledge.writes.get(key, ())))
        with self.lock:
            writes = self.writes[key]
            return [write for write in writes if not write.is_refused and write not in replaced]

    def check_read(self, key: Key, value: object, knowledge: Knowledge) -> str | None:
        """Describes the violation if value is not permitted. Otherwise adds its write to knowledge."""
        permitted = self.list_permitted_writes(key, knowledge)
        matches = [write for write in permitted if write.value == value]
        if not matches:
            return f"{key} is {value!r}, expected one of {[write.value for write in permitted]}"
        if len(matches) == 1:
            knowledge.add_write(key, matches[0])
        return None
