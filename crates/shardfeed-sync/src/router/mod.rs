//! Spanning tree, channels, circuits and multicast.
