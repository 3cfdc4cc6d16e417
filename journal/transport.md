# TCP, QUIC and the shaper under packet loss

TCP with Noise was chosen for its small handshake and idle cost, without a measurement under loss. The
lab's shaper turns loss into delay and has no congestion control. Either could have been wrong.

## Method

```sh
cargo build --manifest-path benchmarks/transport/Cargo.toml --target-dir target
sudo unshare --net nice -n -15 target/debug/shardfeed-transport-benchmark 198.18.0.1
```

The test kernel (Linux 7.3) has no netem, so the program forwards packets through a TUN device: MTU
1,500, a round trip of 100 ms, a drop-tail queue of 200 ms, and independent random loss each way. TCP
is the kernel's, without Noise. QUIC is quinn 0.11 with its default settings.

| Workload | Figure |
|---|---|
| 600 kB | From the dial to the last byte. A device without a LAN takes this much after six hours. |
| Bulk | Payload received in 30 s |
| Message | One-way time of 200 bytes, sent every 100 ms beside a transfer whose window is fixed at twice the bandwidth-delay product. On QUIC they have their own stream of higher priority. |

The first two are the median and range of 5 trials, and the percentiles cover 1,500 messages. The
build was unoptimized, and the machine a 32-core AMD EPYC virtual machine at a load average near 100.

| kbit/s | Loss | Transport | 600 kB, s | Bulk, Mbit/s | Message p50, s | p99, s |
|--:|--:|---|--:|--:|--:|--:|
| 1000 | 0% | TCP CUBIC | 5.32 (5.32-5.33) | 0.96 (0.96-0.96) | 0.17 | 0.19 |
| 1000 | 0% | TCP BBR | 5.32 (5.32-5.32) | 0.95 (0.94-0.95) | 0.17 | 0.32 |
| 1000 | 0% | QUIC CUBIC | 5.42 (5.40-5.44) | 0.96 (0.96-0.96) | 0.17 | 0.19 |
| 1000 | 0% | QUIC BBR | 5.52 (5.50-5.77) | 0.92 (0.92-0.93) | 0.17 | 0.19 |
| 1000 | 0% | Shaper | 5.12 (5.11-5.12) | 0.99 (0.99-0.99) | 0.10 | 0.12 |
| 1000 | 1% | TCP CUBIC | 5.34 (5.26-5.74) | 0.89 (0.88-0.95) | 0.18 | 0.42 |
| 1000 | 1% | TCP BBR | 5.30 (5.25-5.32) | 0.94 (0.93-0.94) | 0.17 | 0.42 |
| 1000 | 1% | QUIC CUBIC | 5.63 (5.46-6.88) | 0.86 (0.78-0.92) | 0.11 | 0.26 |
| 1000 | 1% | QUIC BBR | 5.57 (5.43-5.69) | 0.86 (0.83-0.91) | 0.16 | 0.41 |
| 1000 | 1% | Shaper | 5.18 (5.15-5.19) | 0.99 (0.98-0.99) | 0.10 | 0.21 |
| 1000 | 2% | TCP CUBIC | 5.87 (5.32-6.34) | 0.69 (0.50-0.74) | 0.25 | 0.67 |
| 1000 | 2% | TCP BBR | 5.36 (5.29-6.29) | 0.93 (0.93-0.93) | 0.17 | 0.42 |
| 1000 | 2% | QUIC CUBIC | 6.65 (5.49-7.11) | 0.74 (0.66-0.82) | 0.09 | 0.28 |
| 1000 | 2% | QUIC BBR | 5.65 (5.55-5.72) | 0.92 (0.91-0.92) | 0.15 | 0.38 |
| 1000 | 2% | Shaper | 5.03 (5.02-5.33) | 1.00 (0.99-1.00) | 0.10 | 0.21 |
| 1000 | 5% | TCP CUBIC | 11.90 (9.72-15.06) | 0.38 (0.38-0.46) | 0.46 | 1.21 |
| 1000 | 5% | TCP BBR | 5.52 (5.43-5.63) | 0.90 (0.89-0.90) | 0.18 | 0.49 |
| 1000 | 5% | QUIC CUBIC | 10.14 (6.49-14.12) | 0.46 (0.44-0.49) | 0.09 | 0.30 |
| 1000 | 5% | QUIC BBR | 5.95 (5.89-6.77) | 0.87 (0.84-0.89) | 0.14 | 0.46 |
| 1000 | 5% | Shaper | 5.11 (5.09-5.14) | 0.99 (0.99-0.99) | 0.10 | 0.35 |
| 1000 | 10% | TCP CUBIC | 21.49 (10.13-25.56) | 0.25 (0.18-0.29) | 0.87 | 2.35 |
| 1000 | 10% | TCP BBR | 6.73 (5.77-7.60) | 0.85 (0.79-0.85) | 0.21 | 0.59 |
| 1000 | 10% | QUIC CUBIC | 14.91 (14.61-16.43) | 0.30 (0.30-0.31) | 0.11 | 0.50 |
| 1000 | 10% | QUIC BBR | 6.29 (6.17-7.21) | 0.83 (0.82-0.83) | 0.14 | 0.55 |
| 1000 | 10% | Shaper | 5.06 (5.03-5.32) | 0.99 (0.99-1.00) | 0.12 | 0.59 |
| 8000 | 0% | TCP CUBIC | 1.07 (1.07-1.09) | 7.65 (7.62-7.66) | 0.15 | 0.18 |
| 8000 | 0% | TCP BBR | 1.10 (1.09-1.32) | 7.49 (7.48-7.49) | 0.15 | 0.39 |
| 8000 | 0% | QUIC CUBIC | 1.20 (1.18-1.23) | 7.58 (7.58-7.58) | 0.15 | 0.16 |
| 8000 | 0% | QUIC BBR | 0.92 (0.92-0.94) | 7.42 (7.25-7.56) | 0.15 | 0.16 |
| 8000 | 0% | Shaper | 0.90 (0.90-0.91) | 7.54 (7.53-7.55) | 0.06 | 0.07 |
| 8000 | 1% | TCP CUBIC | 1.99 (1.26-3.74) | 1.44 (1.18-1.78) | 1.15 | 2.41 |
| 8000 | 1% | TCP BBR | 1.33 (1.30-2.30) | 7.34 (7.25-7.38) | 0.17 | 0.44 |
| 8000 | 1% | QUIC CUBIC | 1.86 (1.34-2.20) | 1.28 (1.15-1.85) | 0.08 | 0.21 |
| 8000 | 1% | QUIC BBR | 1.26 (1.25-1.40) | 7.27 (7.19-7.44) | 0.10 | 0.27 |
| 8000 | 1% | Shaper | 1.03 (1.02-1.10) | 7.19 (7.18-7.21) | 0.07 | 0.21 |
| 8000 | 2% | TCP CUBIC | 5.91 (3.82-6.86) | 0.88 (0.71-1.00) | 1.38 | 3.56 |
| 8000 | 2% | TCP BBR | 1.59 (1.41-2.38) | 7.24 (7.20-7.25) | 0.18 | 0.46 |
| 8000 | 2% | QUIC CUBIC | 2.44 (1.83-5.82) | 0.92 (0.84-1.12) | 0.08 | 0.24 |
| 8000 | 2% | QUIC BBR | 1.34 (1.18-1.46) | 7.29 (7.19-7.34) | 0.08 | 0.27 |
| 8000 | 2% | Shaper | 1.11 (1.02-1.15) | 7.37 (7.36-7.38) | 0.09 | 0.27 |
| 8000 | 5% | TCP CUBIC | 10.83 (6.25-14.04) | 0.44 (0.42-0.51) | 1.08 | 6.67 |
| 8000 | 5% | TCP BBR | 1.52 (1.43-1.91) | 6.98 (6.94-7.04) | 0.20 | 0.55 |
| 8000 | 5% | QUIC CUBIC | 8.47 (5.64-11.32) | 0.54 (0.51-0.58) | 0.09 | 0.30 |
| 8000 | 5% | QUIC BBR | 1.36 (1.21-3.43) | 7.07 (6.88-7.15) | 0.08 | 0.31 |
| 8000 | 5% | Shaper | 0.96 (0.91-1.25) | 7.59 (7.57-7.60) | 0.13 | 0.37 |
| 8000 | 10% | TCP CUBIC | 16.93 (13.52-17.29) | 0.26 (0.25-0.26) | 2.85 | 7.54 |
| 8000 | 10% | TCP BBR | 1.89 (1.72-2.80) | 6.22 (5.44-6.26) | 0.25 | 0.70 |
| 8000 | 10% | QUIC CUBIC | 13.78 (12.43-16.08) | 0.39 (0.35-0.40) | 0.12 | 0.60 |
| 8000 | 10% | QUIC BBR | 1.92 (1.43-2.37) | 6.49 (6.46-6.52) | 0.08 | 0.36 |
| 8000 | 10% | Shaper | 1.07 (1.03-1.18) | 7.29 (7.28-7.30) | 0.16 | 0.66 |

A first pass at normal priority gave the same ranking under loss, but was descheduled too often: without
loss at 8 Mbit/s, QUIC reached 6.1 to 6.2 Mbit/s and the shaper 5.1.

## Decision

- **Congestion control decides the throughput, and the transport does not.** At 2% loss CUBIC carries
  0.9 Mbit/s of an 8 Mbit/s backhaul over either transport, and BBR 7.2 to 7.3. The reference scenario's
  1% already leaves CUBIC a fifth of BBR's rate. Nodes therefore request BBR for their sockets.
- **TCP stays.** QUIC's gain is a message that does not wait behind lost bulk data. With BBR at 2% that
  is 0.19 s at the p99 on a backhaul link and 0.04 s on an access link, against a target of 1.5 s. It
  does not pay for a second transport, which networks that block UDP would require.

## How far the shaper is from real loss

The shaper models TCP with BBR, and says nothing about CUBIC on a lossy backhaul.

| At 1 to 2% loss | Shaper against TCP BBR | Cause |
|---|---|---|
| Bulk, 1 Mbit/s | 5 to 8% faster | It counts no headers or retransmissions. |
| Bulk, 8 Mbit/s | Within 2% | Probably the same gain, offset by time that its pacer lost on the busy machine |
| 600 kB | 0.1 to 0.5 s sooner | The above, and no slow start |
| Message p99 beside bulk | About 0.2 s lower | It has no router queue. |

At 10% its bulk rate is 16 to 17% too high. Bursts of loss, and flows that share a bottleneck, were
not measured.
