# A relay keeps every public log

## Problem

A relay stores the public logs of the whole cooperative, so adding relays lowers nobody's disk use. The alternative stores the users whom the relay's devices own or follow,
and a share of the rest that gives each user three copies. It needs forwarding of topics that are not stored, a search across relays, and confirmations before any deletion.
That is worth building only if it saves a third or more.

## What it would save

A model drew the reference population as the lab does: 60,000 members in 22 valleys, with 300 follows each, of which 20% are drawn from the whole cooperative by a Zipf law with exponent 0.8.
Authors write by a Zipf law with exponent 0.7. Each of the 44 relays also keeps 3/44 of all users. The figures are the ranges over three seeds.

| A relay serves | Users stored | Entries stored, as in the lab | Entries stored if popular users write most |
|---|--:|--:|--:|
| Its valley's 2,727 members | 72 to 73% | 73 to 74% | 87 to 88% |
| Half of them | 54 to 55% | 55 to 56% | 77% |

A valley's members make about 160,000 follows outside it, which reach most of the cooperative.

## Decision

Relays keep whole copies. The first row applies: a member's devices use both relays of the valley, and either relay serves the whole valley when the other fails.
A relay that stored only its half would have to fetch the rest over the backhaul during the outage, when it is busiest. The saving is 27% at best, and 13% if writing follows popularity.
