// Delivers a post between two nodes through the generated Kotlin bindings.

import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.cancel
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import uniffi.shardfeed.Event
import uniffi.shardfeed.NewEntry
import uniffi.shardfeed.Node
import uniffi.shardfeed.NodeOptions
import uniffi.shardfeed.PageRequest
import uniffi.shardfeed.TimelineQuery
import kotlin.io.path.createTempDirectory

fun main() =
    runBlocking {
        val directory = createTempDirectory()
        val author = Node.start(NodeOptions("$directory/author", listenAddress = "127.0.0.1:0"))
        val follower = Node.start(NodeOptions("$directory/follower"))
        val events = follower.subscribeEvents()
        follower.addPeer(author.getPeerAddress()!!)
        follower.followUser(author.getStatus().userId, null)

        val content = """{"text":"Hello"}"""
        val entryId = author.publishEntry(NewEntry(content, purpose = "posts")).entryId
        withTimeout(120_000) {
            while (follower.listTimeline(TimelineQuery(), PageRequest()).entries.isEmpty()) {
                events.receiveEvent()
            }
        }
        check(follower.getEntry(entryId).entry.content == content)

        // Cancelled calls consume no event.
        val followEvents = author.subscribeEvents()
        author.followUser(follower.getStatus().userId, null)
        author.getStatus()
        repeat(100) {
            launch(start = CoroutineStart.UNDISPATCHED) {
                cancel()
                followEvents.receiveEvent()
            }
        }
        withTimeout(20_000) {
            while (followEvents.receiveEvent() != Event.Follows) continue
        }

        follower.shutDown()
        author.shutDown()
        directory.toFile().deleteRecursively()
        println("Kotlin: the follower received the post")
    }
