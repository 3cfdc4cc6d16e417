"""Syncs real nodes through the generated Python bindings."""

import asyncio
import json
import tempfile
import unittest
from collections.abc import Awaitable, Callable
from typing import Any

from shardfeed import (
    AlertKind,
    BundleOptions,
    CardQuery,
    ChatSettingsUpdate,
    EnrolmentState,
    GroupState,
    NetworkMode,
    NewEntry,
    NewGroup,
    NewOfficialPost,
    Node,
    NodeOptions,
    OfficialPostKind,
    OfficialPostQuery,
    PageRequest,
    ShardfeedError,
    StorageLimits,
    TimelineQuery,
)

TIMEOUT_SECONDS = 120
EVENT_QUEUE_LENGTH = 512


async def wait_until(node: Node, condition: Callable[[], Awaitable[bool]]) -> None:
    """Evaluates `condition` after each event, so a missing event fails the test."""
    events, cursor = node.subscribe_events(), 0
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not await condition():
            cursor = (await events.receive_event(cursor)).next_cursor


async def wait_for_text(node: Node, text: str, group_id: str | None = None) -> None:
    async def has_text() -> bool:
        timeline = await node.list_timeline(TimelineQuery(group_id=group_id), PageRequest())
        return [json.loads(item.entry.content)["text"] for item in timeline.entries] == [text]

    await wait_until(node, has_text)


class BindingsTest(unittest.IsolatedAsyncioTestCase):
    async def start_node(self, peer: Node | None = None, **options: Any) -> Node:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        node: Node = await Node.start(
            NodeOptions(data_directory=directory, listen_address="127.0.0.1:0", **options)
        )
        self.addAsyncCleanup(node.shut_down)
        if peer:
            await node.add_peer(str(peer.get_peer_address()))
        return node

    async def test_post_reaches_a_follower(self) -> None:
        author = await self.start_node()
        follower = await self.start_node(author)
        await follower.follow_user((await author.get_status()).user_id, ["posts"])
        await author.publish_entry(NewEntry(purpose="posts", content='{"text": "桥通了"}'))
        await wait_for_text(follower, "桥通了")
        self.assertEqual(
            (await follower.list_follows(PageRequest())).follows[0].purposes, ["posts"]
        )

    async def test_post_written_while_suspended_is_sent_after_resume(self) -> None:
        follower = await self.start_node()
        author = await self.start_node(follower)
        await follower.follow_user((await author.get_status()).user_id, ["posts"])
        await author.suspend_sync(100)
        self.assertFalse(any(peer.connected for peer in (await author.get_status()).peers))
        await author.publish_entry(NewEntry(purpose="posts", content='{"text": "Awake"}'))
        await author.resume_sync()
        await wait_for_text(follower, "Awake")

    async def test_post_reaches_a_low_power_node_on_a_metered_network(self) -> None:
        author = await self.start_node()
        follower = await self.start_node(author)
        mode = NetworkMode(is_low_power=True, is_metered=True, serves_on_metered=False)
        await follower.set_network_mode(mode)
        self.assertEqual(await follower.get_network_mode(), mode)
        await follower.follow_user((await author.get_status()).user_id, ["posts"])
        await author.publish_entry(NewEntry(purpose="posts", content='{"text": "Rain"}'))
        await wait_for_text(follower, "Rain")

    async def test_group_message_and_file_reach_a_member(self) -> None:
        admin = await self.start_node()
        member = await self.start_node(admin)
        group_id = await admin.create_group(NewGroup(name="Tea growers"))
        await admin.publish_entry(NewEntry(group_id=group_id, content='{"text": "Welcome"}'))
        await member.join_group_by_code(
            await admin.invite_member(group_id, (await member.get_status()).user_id)
        )
        await wait_for_text(member, "Welcome", group_id)
        self.assertEqual((await member.get_group(group_id)).state, GroupState.MEMBER)

        content = bytes(range(256)) * 400
        writer = await admin.create_blob(group_id)
        await writer.write_bytes(content)
        reader = await member.open_blob(await writer.finish(), None)
        received = b""
        while chunk := await reader.read_chunk(len(received)):
            received += chunk
        self.assertEqual(received, content)

    async def test_mention_alerts_in_a_muted_chat(self) -> None:
        admin = await self.start_node()
        member = await self.start_node(admin)
        user_id = (await member.get_status()).user_id
        group_id = await admin.create_group(NewGroup(name="Tea growers"))
        await member.join_group_by_code(await admin.invite_member(group_id, user_id))
        await member.update_chat_settings(group_id, ChatSettingsUpdate(is_muted=True))
        self.assertTrue((await member.get_chat(group_id)).settings.is_muted)
        cursor = (await member.list_alerts(None, 0)).cursor
        content = json.dumps({"text": "Hello", "mentions": [user_id]})
        await admin.publish_entry(NewEntry(group_id=group_id, content=content))
        changes = await member.list_alerts(cursor, TIMEOUT_SECONDS * 1000)
        self.assertEqual([alert.kind for alert in changes.alerts], [AlertKind.MENTION])

    async def test_edit_reaction_vote_and_announcement(self) -> None:
        node = await self.start_node()
        group_id = await node.create_group(NewGroup(name="Tea growers"))
        poll = json.dumps({"text": "When?", "poll": {"options": ["Mon", "Tue"]}})
        poll_id = (await node.publish_entry(NewEntry(group_id=group_id, content=poll))).entry_id
        await node.set_vote(poll_id, [1])
        self.assertEqual((await node.list_responses(poll_id))[0].option_indexes, [1])
        answer = json.dumps({"text": "At 8", "reply_to": poll_id})
        entry_id = (await node.publish_entry(NewEntry(group_id=group_id, content=answer))).entry_id
        await node.edit_message(entry_id, "At 9")
        await node.set_reaction(entry_id, "👍")
        await node.set_announcement(group_id, entry_id)
        announcement = await node.get_announcement(group_id)
        assert announcement is not None
        details = announcement.message.details
        assert details.quote is not None
        self.assertEqual(
            (details.edited_text, details.quote.text, details.reactions[0].emoji),
            ("At 9", "When?", "👍"),
        )

    async def test_a_cursor_repeats_its_event_and_reports_lost_events(self) -> None:
        node = await self.start_node()
        events = node.subscribe_events()
        await node.publish_entry(NewEntry(purpose="posts", content="{}"))
        first = await events.receive_event(0)
        self.assertIsNotNone(first.event)
        self.assertEqual(await events.receive_event(0), first)
        errors: Any = ShardfeedError
        with self.assertRaises(errors.InvalidArgument):
            await events.receive_event(2)

        for _ in range(2 * EVENT_QUEUE_LENGTH):
            await node.publish_entry(NewEntry(purpose="posts", content="{}"))
        lost = await events.receive_event(first.next_cursor)
        self.assertIsNone(lost.event)
        self.assertEqual(await events.receive_event(first.next_cursor), lost)
        self.assertIsNotNone((await events.receive_event(lost.next_cursor)).event)

    async def test_a_file_is_read_from_any_offset(self) -> None:
        node = await self.start_node()
        content = b"document" + bytes(range(251)) * 4000
        writer = await node.create_blob(None)
        await writer.write_bytes(content)
        reader = await node.open_blob(await writer.finish(), None)
        for offset in (0, 0, 700_001, 5, len(content) - 1):
            chunk = await reader.read_chunk(offset)
            assert chunk
            self.assertEqual(chunk, content[offset : offset + len(chunk)])
        for offset in (len(content), 2**64 - 1):
            self.assertIsNone(await reader.read_chunk(offset))

    async def test_mirror_is_applied_and_replaced(self) -> None:
        admin, old_mirror = await self.start_node(), await self.start_node()
        new_mirror = await self.start_node(admin)
        admin_id, old_id, new_id = [
            (await node.get_status()).user_id for node in (admin, old_mirror, new_mirror)
        ]
        group_id = await admin.create_group(NewGroup(name="Tea growers"))
        await admin.set_default_mirrors([old_id])
        self.assertEqual((await admin.apply_default_mirrors()).group_count, 1)
        self.assertEqual((await admin.replace_mirror(old_id, new_id)).group_count, 1)
        overview = await admin.get_mirror_overview()
        self.assertEqual([mirror.user_id for mirror in overview.mirrors], [new_id])
        await new_mirror.join_group_by_code(await admin.add_mirror(group_id, new_id))

        async def is_requested() -> bool:
            groups = (await new_mirror.list_hosted_groups(PageRequest())).groups
            return (group_id, admin_id) in [(item.group_id, item.requester_id) for item in groups]

        await wait_until(new_mirror, is_requested)

    async def test_linked_device_writes_as_the_same_user(self) -> None:
        phone = await self.start_node()
        tablet = await self.start_node(phone, link_code=await phone.create_link_code())
        await tablet.publish_entry(NewEntry(purpose="posts", content='{"text": "Linked"}'))
        await wait_for_text(phone, "Linked")
        self.assertEqual(len(await phone.list_devices()), 2)

    async def test_budget_backup_and_bundle(self) -> None:
        author, reader = await self.start_node(), await self.start_node()
        directory = self.enterContext(tempfile.TemporaryDirectory())
        await author.set_storage_limits(StorageLimits(store_bytes_max=1 << 30))
        self.assertEqual((await author.get_storage_status()).store_bytes_max, 1 << 30)
        await author.publish_entry(NewEntry(purpose="posts", content='{"text": "Carried"}'))

        await reader.follow_user((await author.get_status()).user_id, None)
        await author.export_bundle(BundleOptions(), f"{directory}/posts.bundle")
        summary = await reader.import_bundle(f"{directory}/posts.bundle")
        self.assertGreater(summary.stored_count, 0)
        await wait_for_text(reader, "Carried")

        await author.create_backup(f"{directory}/backup")
        restored = await Node.start(NodeOptions(data_directory=f"{directory}/backup"))
        await wait_for_text(restored, "Carried")
        await restored.shut_down()

    async def test_card_enrols_a_member(self) -> None:
        directory = self.enterContext(tempfile.TemporaryDirectory())
        office, member = await self.start_node(), await self.start_node()
        await office.create_community("五羊合作社")
        await office.import_register("姓名,村\r\n李小梅,青山村\r\n".encode("gbk"))
        [card] = (await office.list_cards(CardQuery(), PageRequest())).cards
        assert card.code is not None
        await member.enrol(card.code)
        warning = await office.publish_official_post(NewOfficialPost(text="撤离", is_urgent=True))
        await office.export_bundle(BundleOptions(), f"{directory}/records.bundle")
        await member.import_bundle(f"{directory}/records.bundle")

        community = await member.get_community()
        assert community is not None and community.enrolment is not None
        self.assertEqual(community.enrolment.name, "李小梅")
        self.assertEqual(community.enrolment.state, EnrolmentState.ENROLLED)
        [post] = (await member.list_official_posts(OfficialPostQuery(), PageRequest())).posts
        self.assertEqual((post.entry_id, post.kind), (warning.entry_id, OfficialPostKind.WARNING))

    async def test_labels_reports_and_files_of_a_chat(self) -> None:
        node = await self.start_node()
        user_id = (await node.get_status()).user_id
        group_id = await node.create_group(NewGroup(name="茶农"))
        await node.set_nickname(group_id, "阿梅")
        await node.set_profile_photo(b"\xff\xd8\xff\xda\0\x02\x01\xff\xd9")
        [label] = await node.list_user_labels([user_id], group_id)
        self.assertEqual(
            (label.nickname, label.photo), ("阿梅", "data:image/jpeg;base64,/9j/2gACAf/Z")
        )

        message = await node.publish_entry(NewEntry(group_id=group_id, content='{"text": "贷款"}'))
        await node.report_message(message.entry_id, "广告")
        [report] = await node.list_reports(group_id)
        self.assertEqual((report.reason, report.message.text), ("广告", "贷款"))
        await node.close_report(group_id, report.report_id)
        self.assertEqual(await node.list_reports(group_id), [])
        self.assertEqual((await node.free_chat_files(group_id)).file_count, 0)

    async def test_errors_are_typed(self) -> None:
        # The generated module attaches the variants at run time, where mypy cannot see them.
        errors: Any = ShardfeedError
        node = await self.start_node()
        with self.assertRaisesRegex(errors.InvalidArgument, "user_id"):
            await node.follow_user("not an id", None)
        with self.assertRaises(errors.InvalidArgument):
            await node.publish_entry(NewEntry(purpose="posts", content="{"))
        with self.assertRaises(errors.InvalidArgument) as raised:
            await node.follow_user((await node.get_status()).user_id, None)
        self.assertEqual(raised.exception[0].reason, "own_user")
        with self.assertRaises(errors.NotFound):
            await node.get_group("ab" * 32)
        await node.shut_down()
        with self.assertRaises(errors.Stopped):
            await node.get_status()
