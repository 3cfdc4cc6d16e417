//! The texts here are in none of the training samples.

use data_encoding::BASE64;
use shardfeed_compression::compress_content;

fn generate_id(index: u8) -> String {
    blake3::hash(&[index]).to_string()
}

fn get_stored_length(content: &str) -> usize {
    compress_content(content.as_bytes()).map_or(content.len(), |compressed| compressed.len())
}

#[test]
fn chat_in_chinese_and_english_takes_at_most_45_percent() {
    let chinese = [
        "你们家的稻子割完了没有？我下午过来帮忙",
        "河里的水又涨了，老桥那边不要走了",
        "妈，我晚上不回来吃饭了",
        "今年橘子一块八一斤，比去年便宜了三毛",
        "好的，谢谢👍",
    ];
    let english = [
        "Has anyone seen two brown goats near the school?",
        "ok, I'll bring the pump over after lunch",
        "The road to town is closed until Friday, take the upper one.",
        "thanks so much!",
    ];
    for texts in [&chinese[..], &english] {
        let contents = Vec::from_iter(texts.iter().map(|text| format!(r#"{{"text":"{text}"}}"#)));
        let stored_bytes: usize = contents
            .iter()
            .map(|content| get_stored_length(content))
            .sum();
        assert!(
            stored_bytes * 100 <= contents.concat().len() * 45,
            "{stored_bytes} bytes for {texts:?}"
        );
    }
}

#[test]
fn random_text_keeps_its_length() {
    let mut noise = [0; 300];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let content = format!(r#"{{"text":"{}"}}"#, BASE64.encode(&noise));
    assert_eq!(get_stored_length(&content), content.len());
}

#[test]
fn ids_and_previews_take_their_binary_length_under_any_key() {
    let [first, second] = [1, 2].map(generate_id);
    let mut pixels = [0; 75];
    blake3::Hasher::new().finalize_xof().fill(&mut pixels);
    let preview = BASE64.encode(&pixels);
    // Each content, the bytes of its ids and preview, and the most bytes for all the rest.
    for (content, binary_bytes, other_bytes) in [
        (format!(r#"{{"target":"{first}"}}"#), 32, 8),
        (
            format!(r#"{{"text":"好的","reply_to":"{first}","reply_to_author":"{second}"}}"#),
            64,
            8,
        ),
        (
            format!(r#"{{"type":"reaction","target":"{first}","emoji":"🙏"}}"#),
            32,
            8,
        ),
        (
            format!(r#"{{"text":"好的","mentions":["{first}","{second}"]}}"#),
            64,
            8,
        ),
        (
            format!(r#"{{"seedling_batch":"{first}","plots":[{{"owner":"{second}"}}]}}"#),
            64,
            32,
        ),
        (
            format!(r#"{{"text":"see shardfeed://posts/{first}"}}"#),
            32,
            24,
        ),
        (
            format!(
                r#"{{"text":"","attachments":[{{"blob_id":"{first}","size":183422,"name":"photo.jpg","media_type":"image/jpeg","width":1280,"height":960,"preview":"{preview}"}}]}}"#
            ),
            32 + 75,
            16,
        ),
    ] {
        let length = get_stored_length(&content);
        assert!(
            length <= binary_bytes + other_bytes,
            "{length} bytes for {content}"
        );
    }
}
