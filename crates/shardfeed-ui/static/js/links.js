/** Finds the URLs in text that users write. */

/** Scripts that have no spaces between words, so their prose may follow a URL directly. */
const UNSPACED_PATTERN = /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}\p{sc=Thai}]/u;
/** Ends at white space, `"`, `<`, `>`, and at any symbol or punctuation outside ASCII. */
const CANDIDATE_PATTERN = /https?:\/\/[!#-;=?-~\p{L}\p{M}\p{N}·・]+/iu;
/** After these characters a URL is incomplete, so the letters that follow belong to it. */
const COMPONENT_START_PATTERN = /[/=?&#_(:+-]$/;
/** Shows that a URL continues after a word: a delimiter or a file extension follows it. */
const CONTINUATION_PATTERN = /^[\p{L}\p{M}\p{N}]+(?:[/&_]|[?#]\w|\.[a-z]{2})/u;
const LAST_CHARACTER_PATTERN = /[\p{L}\p{M}\p{N}_/#=&%~+)\]-]/u;

/** @param {string} candidate */
function removeProse(candidate) {
  const index = candidate.search(UNSPACED_PATTERN);
  if (index < 0) return candidate;
  const [prefix, suffix] = [candidate.slice(0, index), candidate.slice(index)];
  const isPartOfUrl = COMPONENT_START_PATTERN.test(prefix) || CONTINUATION_PATTERN.test(suffix);
  return isPartOfUrl ? candidate : prefix;
}

/**
 * Ends `candidate` before a bracket that it did not open, and before trailing punctuation.
 * @param {string} candidate
 */
function removePunctuation(candidate) {
  let [depth, offset, length] = [0, 0, 0];
  for (const character of candidate) {
    depth += Number("([".includes(character)) - Number(")]".includes(character));
    if (depth < 0) break;
    offset += character.length;
    if (LAST_CHARACTER_PATTERN.test(character)) length = offset;
  }
  return candidate.slice(0, length);
}

/**
 * Splits `text` into parts, of which those at odd indexes are URLs.
 * @param {string} text
 */
export function splitAtUrls(text) {
  const pattern = new RegExp(CANDIDATE_PATTERN, "giu");
  const parts = [];
  let end = 0;
  for (let match = pattern.exec(text); match; match = pattern.exec(text)) {
    const url = removePunctuation(removeProse(match[0]));
    pattern.lastIndex = match.index + url.length;
    if (url.endsWith("://")) continue;
    parts.push(text.slice(end, match.index), url);
    end = pattern.lastIndex;
  }
  return [...parts, text.slice(end)];
}
