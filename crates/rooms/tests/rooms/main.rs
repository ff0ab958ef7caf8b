//! Drivers on a model of the network's topics.

mod accounts;
mod bounds;
mod community;
mod copies;
mod inbox;
mod joining;
mod keys;
mod model;
mod moderation;
mod modified;
mod overruled;
mod promises;
mod reading;
mod retention;
mod siblings;
mod twisted;
mod unstored;
mod world;
