// Tests the generated Kotlin bindings.

import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancel
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import uniffi.shardfeed.Event
import uniffi.shardfeed.NewEntry
import uniffi.shardfeed.Node
import uniffi.shardfeed.NodeOptions
import uniffi.shardfeed.PageRequest
import uniffi.shardfeed.TimelineQuery
import java.io.ByteArrayOutputStream
import kotlin.io.path.createTempDirectory
import kotlin.random.Random

const val TIMEOUT_MS = 120_000L

/** Short enough that many cancellations coincide with a result. */
const val RACE_TIMEOUT_MS = 2L

/** Repeats [call] until it returns in time. The timeout doubles from [RACE_TIMEOUT_MS], so a slow machine ends too. */
suspend fun <T> retryOnTimeout(call: suspend () -> T): T {
    var timeoutMs = RACE_TIMEOUT_MS
    while (true) {
        val result = withTimeoutOrNull(timeoutMs) { listOf(call()) }
        if (result != null) return result.single()
        timeoutMs *= 2
    }
}

suspend fun checkPostReachesFollower(author: Node, follower: Node) {
    val events = follower.subscribeEvents()
    follower.addPeer(author.getPeerAddress()!!)
    follower.followUser(author.getStatus().userId, null)

    val content = """{"text":"Hello"}"""
    val entryId = author.publishEntry(NewEntry(content, purpose = "posts")).entryId
    withTimeout(TIMEOUT_MS) {
        var cursor = 0UL
        while (follower.listTimeline(TimelineQuery(), PageRequest()).entries.isEmpty()) {
            cursor = events.receiveEvent(cursor).nextCursor
        }
    }
    check(follower.getEntry(entryId).entry.content == content)
}

suspend fun checkCancelledCallsConsumeNoEvent(node: Node, followedNode: Node) =
    coroutineScope {
        val events = node.subscribeEvents()
        node.followUser(followedNode.getStatus().userId, null)
        node.getStatus()
        repeat(100) {
            launch(start = CoroutineStart.UNDISPATCHED) {
                cancel()
                events.receiveEvent(0UL)
            }.join()
        }
        withTimeout(20_000) {
            var result = events.receiveEvent(0UL)
            while (result.event != Event.Follows) result = events.receiveEvent(result.nextCursor)
        }
    }

suspend fun checkTimeoutsLoseNoChunk(node: Node) {
    val content = Random(1).nextBytes(64 shl 20)
    val writer = node.createBlob(null)
    for (start in content.indices step (1 shl 20)) {
        writer.writeBytes(content.copyOfRange(start, start + (1 shl 20)))
    }
    val blobId = writer.finish()
    repeat(5) {
        val reader = node.openBlob(blobId, null)
        val output = ByteArrayOutputStream()
        withTimeout(TIMEOUT_MS) {
            while (true) output.write(retryOnTimeout { reader.readChunk(output.size().toULong()) } ?: break)
        }
        check(output.toByteArray().contentEquals(content)) { "read ${output.size()} of ${content.size} bytes" }
    }
}

suspend fun checkTimeoutsLoseNoEvent(node: Node) =
    coroutineScope {
        val events = node.subscribeEvents()
        val signals = Channel<Unit>(Channel.UNLIMITED)
        val receiver =
            launch {
                var cursor = 0UL
                while (true) {
                    val result = retryOnTimeout { events.receiveEvent(cursor) }
                    cursor = result.nextCursor
                    if (result.event is Event.Entries) signals.send(Unit)
                }
            }
        repeat(1000) { index ->
            node.publishEntry(NewEntry("{}", purpose = "posts"))
            checkNotNull(withTimeoutOrNull(20_000) { signals.receive() }) { "post $index has no event" }
        }
        receiver.cancelAndJoin()
    }

// On this dispatcher a timeout cancels from another thread.
fun main() =
    runBlocking(Dispatchers.Default) {
        val directory = createTempDirectory()
        val author = Node.start(NodeOptions("$directory/author", listenAddress = "127.0.0.1:0"))
        val follower = Node.start(NodeOptions("$directory/follower"))
        val offlineNode = Node.start(NodeOptions("$directory/offline"))
        try {
            checkPostReachesFollower(author, follower)
            checkCancelledCallsConsumeNoEvent(author, follower)
            checkTimeoutsLoseNoChunk(offlineNode)
            checkTimeoutsLoseNoEvent(offlineNode)
        } finally {
            for (node in listOf(author, follower, offlineNode)) node.shutDown()
            directory.toFile().deleteRecursively()
        }
        println("Kotlin: 4 tests passed")
    }
