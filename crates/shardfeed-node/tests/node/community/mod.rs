//! Communities: records, enrolment and who is who.

mod badges;
mod channels;
mod enrolment;
mod fixture;
mod office;
mod relays;
mod withdrawals;
