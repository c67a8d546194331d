//! Volunteers and partner groups, who run the commands of their guides on separate machines.

mod founding;
mod lifecycle;
mod machine;
mod manual;
mod recovery;
mod tokens;
mod volunteer;
