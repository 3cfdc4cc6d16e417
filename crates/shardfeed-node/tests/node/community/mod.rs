//! Communities: records, enrolment and who is who.

mod badges;
mod enrolment;
mod fixture;
mod office;
