//! Private groups on a simulated network.

mod arrival_order;
mod backhaul;
mod chats;
mod concurrent_joins;
mod control;
mod departures;
mod device_removals;
mod devices;
mod files;
mod first_page;
mod fixture;
mod handover;
mod history;
mod inboxes;
mod lan_sharing;
mod late;
mod links;
mod membership;
mod mirror_replacement;
mod mirrors;
mod new_device;
mod order;
mod restarts;
mod settings;
mod slow_relay;
mod turns;
