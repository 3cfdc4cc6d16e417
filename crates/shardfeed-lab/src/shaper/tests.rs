//! These tests run on tokio's paused clock, so their times are exact on any machine.

use rand::SeedableRng;

use super::*;

fn create_shaping(kbit_s: Option<f64>, rtt_ms: f64, loss_percent: f64) -> Shaping {
    Shaping::new(
        LinkProfile {
            kbit_s,
            rtt_ms,
            loss_percent,
        },
        SeededRng::seed_from_u64(1),
    )
}

fn connect_streams(shaping: Shaping) -> (DuplexStream, DuplexStream) {
    let (near, far) = tokio::io::duplex(BUFFER_BYTES);
    (shape_stream(near, shaping), far)
}

/// Returns the seconds until `byte_count` bytes and the close have arrived intact.
async fn time_transfer(
    (mut writer, mut reader): (DuplexStream, DuplexStream),
    byte_count: usize,
) -> f64 {
    let sent: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let (start, mut received) = (Instant::now(), Vec::new());
    let write = async {
        writer.write_all(&sent).await?;
        writer.shutdown().await
    };
    tokio::try_join!(write, reader.read_to_end(&mut received)).unwrap();
    assert_eq!(received, sent);
    start.elapsed().as_secs_f64()
}

#[track_caller]
fn assert_near(actual_s: f64, expected_s: f64) {
    assert!(
        (actual_s - expected_s).abs() < 0.03,
        "{actual_s} s, expected {expected_s} s"
    );
}

#[tokio::test(start_paused = true)]
async fn transfer_takes_serialization_time_plus_half_a_round_trip() {
    let streams = connect_streams(create_shaping(Some(1000.0), 100.0, 0.0));
    assert_near(time_transfer(streams, 250_000).await, 2.05);
}

#[tokio::test(start_paused = true)]
async fn connections_share_a_pacer_equally_in_either_direction() {
    let pacer = Some(Arc::new(Pacer::new(1000.0)));
    let outgoing = connect_streams(Shaping {
        shared_egress: pacer.clone(),
        ..create_shaping(Some(1000.0), 0.0, 0.0)
    });
    let (reader, writer) = connect_streams(Shaping {
        shared_ingress: pacer,
        ..create_shaping(None, 0.0, 0.0)
    });
    let (sent_s, received_s) = tokio::join!(
        time_transfer(outgoing, 125_000),
        time_transfer((writer, reader), 125_000)
    );
    assert_near(sent_s, 2.0);
    assert_near(received_s, 2.0);
}

#[tokio::test(start_paused = true)]
async fn outage_stalls_the_stream_without_losing_bytes() {
    let outage = Instant::now()..Instant::now() + Duration::from_secs(7);
    let streams = connect_streams(Shaping {
        outages: vec![outage],
        ..create_shaping(None, 10.0, 0.0)
    });
    assert_near(time_transfer(streams, 100).await, 7.0);
}

#[tokio::test(start_paused = true)]
async fn reset_reaches_the_far_end_only_after_the_outage() {
    let start = Instant::now();
    let outage = start + Duration::from_secs(1)..start + Duration::from_secs(5);
    let (near, far) = connect_streams(Shaping {
        reset_at: Some(outage.start),
        outages: vec![outage],
        ..create_shaping(None, 0.0, 0.0)
    });
    for (mut stream, expected_s) in [(near, 1.0), (far, 5.0)] {
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        assert_near(start.elapsed().as_secs_f64(), expected_s);
    }
}

#[test]
fn loss_delays_the_configured_share_of_segments() {
    let Shaping {
        profile, mut rng, ..
    } = create_shaping(None, 100.0, 5.0);
    let delays = (0..10_000).map(|_| draw_delay(&profile, SEGMENT_BYTES, false, &mut rng));
    let delayed_count = delays.filter(|delay| delay.as_millis() >= 150).count();
    assert!((420..580).contains(&delayed_count), "{delayed_count}");
}
