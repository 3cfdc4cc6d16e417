//! The printable page of cards and posters. It has no script and loads nothing.

use html_escape::encode_text;
use qrcode::{Color, EcLevel, QrCode};
use shardfeed_node::app::community::{CardView, CommunityView};

/// The light margin that a QR code needs, in modules.
const QUIET_ZONE_MODULES: usize = 4;

/// Ten cards fit a sheet of A4, and a poster fills one.
const PAGE_START: &str = r#"<!doctype html><html lang="zh-CN"><meta charset="utf-8"><title>社员卡 Member cards</title><style>
@page{size:A4;margin:8mm}body{margin:0;width:194mm;font:9pt sans-serif}
section{display:inline-flex;vertical-align:top;align-items:center;box-sizing:border-box;width:96mm;height:55mm;padding-right:2mm;border:.2mm dashed #888;break-inside:avoid;overflow-wrap:anywhere}
svg{flex:none;width:52mm;height:52mm}h2{margin:1mm 0;font-size:1.6em}p{margin:1mm 0}small{display:block}
.poster{display:flex;flex-direction:column;width:auto;height:275mm;border:0;font-size:24pt;text-align:center}.poster svg{width:170mm;height:170mm}
</style>"#;
const CARD_HINT: &str = "用手机相机扫码加入。仅限本人使用，请勿让他人拍照。<small lang=en>Scan with your camera to join. Let nobody else scan it.</small>";
const POSTER_HINT: &str =
    "用手机相机扫码加入。<small lang=en>Scan with your camera to join.</small>";

/// Draws each row of `code` as strokes, which takes a fifth of the bytes of one square per module.
fn render_qr_code(code: &QrCode) -> String {
    let mut path = String::new();
    for (row_index, row) in code.to_colors().chunks(code.width()).enumerate() {
        path += &format!("M0 {row_index}.5");
        for run in row.chunk_by(PartialEq::eq) {
            path += &match run[0] {
                Color::Dark => format!("h{}", run.len()),
                Color::Light => format!("m{} 0", run.len()),
            };
        }
    }
    let size = code.width() + 2 * QUIET_ZONE_MODULES;
    format!(
        r#"<svg viewBox="-{QUIET_ZONE_MODULES} -{QUIET_ZONE_MODULES} {size} {size}" shape-rendering="crispEdges"><path stroke="black" d="{path}"/></svg>"#
    )
}

/// Renders those of `cards` that have a code.
pub(super) fn render_sheet(community: &CommunityView, cards: &[CardView]) -> String {
    let mut page = PAGE_START.to_owned();
    let community_name = encode_text(community.name.as_deref().unwrap_or_default());
    for card in cards {
        let Some(text) = &card.code else { continue };
        let code = QrCode::with_error_correction_level(text, EcLevel::L)
            .expect("the limits on a card's name and relay address keep it within a QR code");
        let mut villages = community.villages.iter();
        let village = villages.find(|village| village.village_id == card.village_id);
        let village_name = encode_text(village.map_or("", |village| &village.name));
        let (class, heading, hint) = match &card.name {
            Some(name) => {
                let name = encode_text(name);
                ("card", format!("<h2>{name}</h2>{village_name}"), CARD_HINT)
            }
            None => ("poster", format!("<h2>{village_name}</h2>"), POSTER_HINT),
        };
        page += &format!(
            "<section class={class}>{}<div>{community_name}{heading} {}<p>{hint}</p><small>{}</small></div></section>",
            render_qr_code(&code),
            encode_text(card.member_number.as_deref().unwrap_or_default()),
            card.card_id
        );
    }
    page
}
