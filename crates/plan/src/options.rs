//! Choices that a user may take out of the planner's hands.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// By default the planner chooses everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the types say it")]
pub struct Options {
    pub exchange: ExchangeMode,
    pub placement: Placement,
    pub pattern: Pattern,
}

/// A word that names none of an option's choices.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{word}` is not one of {}", choices.join(", "))]
pub struct UnknownChoice {
    word: String,
    choices: &'static [&'static str],
}

/// An enum with `Auto` as its default, and one spelling for the command line, reports and records.
macro_rules! choice {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $word:literal $(| $alias:literal)?,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub enum $name {
            /// Whatever is forecast to be fastest.
            #[default]
            #[serde(rename = "auto")]
            Auto,
            $($(#[$variant_doc])* #[serde(rename = $word $(, alias = $alias)?)] $variant,)*
        }

        impl FromStr for $name {
            type Err = UnknownChoice;

            fn from_str(word: &str) -> Result<Self, UnknownChoice> {
                match word {
                    "auto" => Ok(Self::Auto),
                    $($word => Ok(Self::$variant),)*
                    _ => Err(UnknownChoice { word: word.to_owned(), choices: &["auto", $($word),*] }),
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(match self {
                    Self::Auto => "auto",
                    $(Self::$variant => $word,)*
                })
            }
        }
    };
}

choice! {
    /// How spikes reach the ranks that need them.
    ExchangeMode {
        /// One channel for each pair of ranks that a projection joins.
        Direct = "direct",
        /// All-gather inside each group, and forwarding between groups.
        Group = "group",
    }
}

choice! {
    /// Which neurons lie together. Only `Auto` may leave a machine idle because fewer are faster.
    Placement {
        /// Each group on as few ranks and machines as is fastest, and every machine in use.
        Area = "area",
        /// Each rank has its share of every population.
        Interleaved = "interleaved",
    }
}

choice! {
    /// How the top of a group's tree exchanges.
    Pattern {
        /// Up to one rank and down again: the fewest messages.
        Hub = "hub",
        /// Everyone to everyone: the fewest hops. The logs of older runs may call it a butterfly.
        Mesh = "mesh" | "butterfly",
    }
}
