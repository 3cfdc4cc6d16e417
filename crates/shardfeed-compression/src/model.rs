//! The static model: a back-off n-gram model with exclusion, stored as an automaton.
//!
//! A context lists some symbols and an escape, each with a weight. The escape leads to the parent,
//! which is the context without its oldest symbol. The parent lists every symbol of its child, and
//! those are excluded there after an escape. The empty context lists all symbols and has no escape.

use std::ops::Range;

use crate::coder::{Decoder, Encoder, PRECISION};
use crate::{DecompressError, Symbol};

/// The greatest sum of the weights of one context.
pub const MAX_TOTAL_WEIGHT: u32 = 1 << PRECISION;

/// An index into `Model::contexts`.
pub(crate) type ContextIndex = u32;

const EMPTY_CONTEXT: ContextIndex = 0;

/// Returns the weight that a model's file stores as `code`: 2, 3, 4, 6, 8, 12 and so on.
pub fn decode_weight(code: u8) -> Option<u32> {
    (code < 46).then(|| (2 + u32::from(code % 2)) << (code / 2))
}

/// A symbol in one context, or the context's escape, which is its last edge.
#[derive(Debug, Clone, Copy)]
struct Edge {
    /// The sum of the weights of the earlier edges.
    position: u32,
    /// The sum of the weights that the symbols of the earlier edges have in the parent.
    excluded_weight: u32,
    /// The longest context after the symbol.
    next: ContextIndex,
    /// The index in `Model::symbols`. The edges of a context are sorted by it.
    symbol_index: u16,
    /// The index of the same symbol among the parent's edges.
    parent_index: u16,
}

#[derive(Debug, Clone)]
struct Context {
    /// The indexes in `Model::edges`, with the escape.
    edges: Range<u32>,
    /// The sum of their weights.
    total_weight: u32,
    parent: ContextIndex,
}

/// The probabilities of each symbol after the preceding ones.
#[derive(Debug)]
pub struct Model {
    symbols: Vec<Symbol>,
    /// Each symbol with its index in `symbols`, sorted.
    symbol_indexes: Vec<(Symbol, u16)>,
    contexts: Vec<Context>,
    edges: Vec<Edge>,
}

/// The child of the empty context's escape: it excludes nothing.
const NO_EXCLUSION: &[Edge] = &[Edge {
    position: 0,
    excluded_weight: 0,
    next: EMPTY_CONTEXT,
    symbol_index: u16::MAX,
    parent_index: u16::MAX,
}];

/// One section of a model's file: a sequence of unsigned LEB128 values.
struct Section<'a>(&'a [u8]);

impl Section<'_> {
    fn read_value(&mut self) -> Option<u32> {
        let mut value = 0;
        for shift in [0, 7, 14, 21] {
            let byte = self.0.split_off_first()?;
            value |= u32::from(byte & 0x7f) << shift;
            if byte & 0x80 == 0 {
                return Some(value);
            }
        }
        None
    }

    fn read_section(&mut self) -> Option<Self> {
        let length = self.read_value()? as usize;
        self.0.split_off(..length).map(Section)
    }

    fn read_weight(&mut self) -> Option<u32> {
        decode_weight(*self.0.split_off_first()?)
    }
}

/// The sections that describe the contexts, in the order of the file.
struct Sections<'a> {
    edge_counts: Section<'a>,
    index_gaps: Section<'a>,
    weights: Section<'a>,
    escape_weights: Section<'a>,
}

impl Model {
    /// Parses a file that the example `train` wrote. Returns `None` if it is malformed.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut file = Section(bytes);
        let (mut codes, mut symbols) = (file.read_section()?, Vec::new());
        while !codes.0.is_empty() {
            symbols.push(Symbol(codes.read_value()?));
        }
        let mut sections = Sections {
            edge_counts: file.read_section()?,
            index_gaps: file.read_section()?,
            weights: file.read_section()?,
            escape_weights: file.read_section()?,
        };
        let mut symbol_indexes = Vec::from_iter(symbols.iter().copied().zip(0..u16::MAX));
        symbol_indexes.sort_unstable();
        let context_count = sections.escape_weights.0.len() + 1;
        let mut model = Self {
            symbols,
            symbol_indexes,
            contexts: Vec::with_capacity(context_count),
            edges: Vec::with_capacity(sections.weights.0.len() + context_count),
        };
        model.read_empty_context(&mut sections.weights)?;
        // Contexts are in the order of the edges that lead to them, and so of their lengths.
        let mut index = 0;
        while let Some(context) = model.contexts.get(index).cloned() {
            for edge in context.edges.start as usize..context.edges.end as usize - 1 {
                let shorter = match index {
                    0 => EMPTY_CONTEXT,
                    _ => {
                        model.get_edges(context.parent)[usize::from(model.edges[edge].parent_index)]
                            .next
                    }
                };
                model.edges[edge].next = model.read_context(&mut sections, shorter)?;
            }
            index += 1;
        }
        let specials = model.symbol_indexes.iter().map(|(symbol, _)| *symbol);
        (specials
            .filter(|symbol| *symbol >= Symbol::END)
            .eq(Symbol::list_special()))
        .then_some(model)
    }

    fn read_empty_context(&mut self, weights: &mut Section<'_>) -> Option<()> {
        let mut edge = NO_EXCLUSION[0];
        for symbol_index in 0..u16::try_from(self.symbols.len()).ok()? {
            self.edges.push(Edge {
                symbol_index,
                ..edge
            });
            edge.position = edge.position.checked_add(weights.read_weight()?)?;
        }
        self.finish_context(edge, 0, EMPTY_CONTEXT).map(drop)
    }

    /// Reads the context that extends `parent`, and returns it. Returns `parent` if there is none.
    fn read_context(
        &mut self,
        sections: &mut Sections<'_>,
        parent: ContextIndex,
    ) -> Option<ContextIndex> {
        let edge_count = sections.edge_counts.read_value()?;
        if edge_count == 0 {
            return Some(parent);
        }
        let (mut edge, mut parent_index) = (NO_EXCLUSION[0], 0);
        for _ in 0..edge_count {
            parent_index += sections.index_gaps.read_value()? as usize;
            let &[inherited, following] =
                self.get_edges(parent).get(parent_index..)?.first_chunk()?;
            self.edges.push(Edge {
                symbol_index: inherited.symbol_index,
                parent_index: parent_index as u16,
                ..edge
            });
            edge.position = edge.position.checked_add(sections.weights.read_weight()?)?;
            edge.excluded_weight += following.position - inherited.position;
            parent_index += 1;
        }
        // The escape must leave something in the parent.
        (edge.excluded_weight < self.contexts[parent as usize].total_weight).then_some(())?;
        self.finish_context(edge, sections.escape_weights.read_weight()?, parent)
    }

    fn finish_context(
        &mut self,
        escape: Edge,
        escape_weight: u32,
        parent: ContextIndex,
    ) -> Option<ContextIndex> {
        let start = self.contexts.last().map_or(0, |context| context.edges.end);
        let total_weight = escape.position.checked_add(escape_weight)?;
        self.edges.push(escape);
        self.contexts.push(Context {
            edges: start..self.edges.len() as u32,
            total_weight,
            parent,
        });
        (total_weight <= MAX_TOTAL_WEIGHT).then_some(self.contexts.len() as u32 - 1)
    }

    fn get_edges(&self, context: ContextIndex) -> &[Edge] {
        let edges = &self.contexts[context as usize].edges;
        &self.edges[edges.start as usize..edges.end as usize]
    }

    fn find_symbol_index(&self, symbol: Symbol) -> Option<u16> {
        let found = (self.symbol_indexes).binary_search_by_key(&symbol, |(symbol, _)| *symbol);
        Some(self.symbol_indexes[found.ok()?].1)
    }

    pub(crate) fn contains_symbol(&self, symbol: Symbol) -> bool {
        self.find_symbol_index(symbol).is_some()
    }

    pub(crate) fn get_start_context(&self) -> ContextIndex {
        let index = self.find_symbol_index(Symbol::END);
        self.edges[usize::from(index.expect("a model has the special symbols"))].next
    }

    fn get_distribution<'a>(
        &'a self,
        context: ContextIndex,
        child_edges: &'a [Edge],
    ) -> Distribution<'a> {
        Distribution {
            edges: self.get_edges(context),
            total_weight: self.contexts[context as usize].total_weight,
            child_edges,
        }
    }

    /// Encodes `symbol`, which the model contains, and returns the next context.
    pub(crate) fn encode_symbol(
        &self,
        encoder: &mut Encoder,
        mut context: ContextIndex,
        symbol: Symbol,
    ) -> ContextIndex {
        let symbol_index = self
            .find_symbol_index(symbol)
            .expect("the model has the symbol");
        let mut child_edges = NO_EXCLUSION;
        loop {
            let distribution = self.get_distribution(context, child_edges);
            let (edge, interval) = distribution.find_symbol(symbol_index);
            encoder.encode_interval(interval, distribution.sum_weights());
            if edge.symbol_index == symbol_index {
                return edge.next;
            }
            (context, child_edges) = (self.contexts[context as usize].parent, distribution.edges);
        }
    }

    /// Returns the next symbol and the context after it.
    pub(crate) fn decode_symbol(
        &self,
        decoder: &mut Decoder,
        mut context: ContextIndex,
    ) -> Result<(Symbol, ContextIndex), DecompressError> {
        let mut child_edges = NO_EXCLUSION;
        loop {
            let distribution = self.get_distribution(context, child_edges);
            let edge = decoder.decode_interval(distribution.sum_weights(), |position| {
                distribution.find_position(position)
            })?;
            if let Some(&symbol) = self.symbols.get(usize::from(edge.symbol_index)) {
                return Ok((symbol, edge.next));
            }
            (context, child_edges) = (self.contexts[context as usize].parent, distribution.edges);
        }
    }
}

/// The edges of a context without the symbols of `child_edges`.
struct Distribution<'a> {
    edges: &'a [Edge],
    total_weight: u32,
    child_edges: &'a [Edge],
}

impl Distribution<'_> {
    fn sum_weights(&self) -> u32 {
        self.total_weight - self.child_edges[self.child_edges.len() - 1].excluded_weight
    }

    /// `excluded_weight` is that of the excluded edges before `index`.
    fn get_edge(&self, index: usize, excluded_weight: u32) -> (Edge, Range<u32>) {
        let end = (self.edges.get(index + 1)).map_or(self.total_weight, |edge| edge.position);
        let edge = self.edges[index];
        (edge, edge.position - excluded_weight..end - excluded_weight)
    }

    /// Returns the edge of a symbol that is not excluded, or the escape.
    fn find_symbol(&self, symbol_index: u16) -> (Edge, Range<u32>) {
        let found = (self.edges).binary_search_by_key(&symbol_index, |edge| edge.symbol_index);
        let index = found.unwrap_or(self.edges.len() - 1);
        let excluded_count =
            (self.child_edges).partition_point(|edge| usize::from(edge.parent_index) < index);
        self.get_edge(index, self.child_edges[excluded_count].excluded_weight)
    }

    /// Returns the edge whose interval contains `position`.
    fn find_position(&self, position: u32) -> (Edge, Range<u32>) {
        let excluded_count =
            self.child_edges[..self.child_edges.len() - 1].partition_point(|edge| {
                self.edges[usize::from(edge.parent_index)].position - edge.excluded_weight
                    <= position
            });
        let excluded_weight = self.child_edges[excluded_count].excluded_weight;
        let end = (self.edges).partition_point(|edge| edge.position <= position + excluded_weight);
        self.get_edge(end - 1, excluded_weight)
    }
}
