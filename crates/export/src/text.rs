//! Text that leaves the program. Names, notes and messages may come from a stranger's model or store.

use std::fmt::Display;

/// Spells out the characters that a terminal would obey, but for line breaks. JSON stays JSON, and keeps its meaning.
pub fn printable(text: impl Display) -> String {
    let mut shown = String::new();
    for character in text.to_string().chars() {
        match character.is_control() && character != '\n' {
            true => shown += &format!("\\u{:04x}", u32::from(character)),
            false => shown.push(character),
        }
    }
    shown
}

/// What a CSV cell holds for this text. It is [`printable`], and begins with an apostrophe if a spreadsheet would otherwise
/// take it for a formula. A number stays as it is.
pub fn csv_cell(text: &str) -> String {
    let cell = printable(text);
    let is_number = cell.parse::<f64>().is_ok_and(f64::is_finite);
    if cell.trim_start().starts_with(['=', '+', '-', '@']) && !is_number { format!("'{cell}") } else { cell }
}

/// One line of a CSV file, with its line break. Each text becomes a [`csv_cell`].
pub fn csv_line(texts: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    let cells = texts.into_iter().map(|text| csv_cell(text.as_ref()));
    writer.write_record(cells).expect("writing to memory cannot fail");
    writer.into_inner().expect("writing to memory cannot fail")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_is_a_formula_or_steers_a_terminal_and_numbers_stay() {
        let line = csv_line(["=1+2", " @x", "-1+2", "+A1", "-1.5e-3", "\t=1", "a,\"b\"", "\x1b[31m", "E"]);
        let expected = "'=1+2,' @x,'-1+2,'+A1,-1.5e-3,\\u0009=1,\"a,\"\"b\"\"\",\\u001b[31m,E\n";
        assert_eq!(String::from_utf8(line).unwrap(), expected);
    }
}
