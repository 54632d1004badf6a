//! The web console's files, as the build script has bundled them from `console/`.
//!
//! Only the program depends on this crate, so a change to the console compiles nothing else.

macro_rules! bundled {
    ($name:literal) => {
        include_str!(concat!(env!("OUT_DIR"), "/bundle/", $name))
    };
}

pub const PAGE: &str = bundled!("index.html");

/// Each file's path, media type and content.
pub const FILES: &[(&str, &str, &str)] = &[
    ("/console.js", "text/javascript; charset=utf-8", bundled!("console.js")),
    ("/console.css", "text/css; charset=utf-8", bundled!("console.css")),
    ("/icon.svg", "image/svg+xml", bundled!("icon.svg")),
];
