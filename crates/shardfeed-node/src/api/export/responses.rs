//! The HTML of a message's quote, votes, sign-ups and reactions.

use shardfeed_core::UserId;

use crate::app::messages::{MemberResponse, MessageDetails, Quote, QuoteState};

/// Whether [`format_responses`] needs the members' responses.
pub(super) fn has_responses(details: &MessageDetails) -> bool {
    details.poll.is_some() || details.sign_up.is_some() || !details.reactions.is_empty()
}

fn format_text(text: &str) -> String {
    format!("<bdi>{}</bdi>", html_escape::encode_text(text))
}

fn format_user(user_id: UserId, name: Option<&str>) -> String {
    name.map_or_else(|| format!("{:.8}", user_id.to_string()), format_text)
}

pub(super) fn format_quote(quote: &Quote) -> String {
    let html = match (quote.state, quote.author) {
        (QuoteState::Shown, Some(author)) => {
            let text = quote.text.as_deref().filter(|text| !text.is_empty());
            let author = format_user(author, quote.author_name.as_deref());
            format!("{author}: {}", text.map_or("[file]".into(), format_text))
        }
        (QuoteState::Deleted, _) => "[deleted message]".into(),
        _ => "[unavailable message]".into(),
    };
    format!("<blockquote>{html}</blockquote>")
}

/// Formats `label` as a list item, with the number and the names of the users in `responses`.
fn format_tally<'a>(label: &str, responses: impl Iterator<Item = &'a MemberResponse>) -> String {
    let names = responses.map(|response| format_user(response.user_id, response.name.as_deref()));
    let names = Vec::from_iter(names);
    let separator = if names.is_empty() { "" } else { ": " };
    let (label, user_count) = (format_text(label), names.len());
    format!("<li>{label} ({user_count}){separator}{}", names.join(", "))
}

pub(super) fn format_responses(details: &MessageDetails, responses: &[MemberResponse]) -> String {
    let options = (0..).zip(details.poll.iter().flat_map(|poll| &poll.options));
    let votes = options.map(|(index, option)| {
        let has_option = |response: &&MemberResponse| response.option_indexes.contains(&index);
        format_tally(&option.text, responses.iter().filter(has_option))
    });
    let rows = responses.iter().filter_map(|response| {
        let note = response.note.as_deref()?;
        let user = format_user(response.user_id, response.name.as_deref());
        Some(match note {
            "" => format!("<li>{user}"),
            note => format!("<li>{user}: {}", format_text(note)),
        })
    });
    let reactions = details.reactions.iter().map(|reaction| {
        let has_emoji =
            |response: &&MemberResponse| response.emoji.as_ref() == Some(&reaction.emoji);
        format_tally(&reaction.emoji, responses.iter().filter(has_emoji))
    });
    let lists: [(&str, String); 3] = [
        ("ul", votes.collect()),
        ("ol", rows.collect()),
        ("ul", reactions.collect()),
    ];
    (lists.iter().filter(|(_, items)| !items.is_empty()))
        .map(|(tag, items)| format!("<{tag}>{items}</{tag}>\n"))
        .collect()
}
