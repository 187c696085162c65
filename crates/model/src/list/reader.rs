//! Streams the rows of a list, whichever numeric types its writer chose.

use std::fmt::Display;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use parquet::basic::{SortOrder, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};

use super::arrow;
use crate::Digest;
use crate::error::{ErrorKind, ModelError, Result};

const COLUMNS: [&str; 4] = ["source", "target", "weight", "delay"];
const TARGET: usize = 1;
const BATCH_ROWS: usize = 8192;

/// Neurons count from 0 within their populations. All numbers are finite.
pub(super) struct ListRow {
    pub source: u32,
    pub target: u32,
    pub weight: Option<f64>,
    pub delay_ms: Option<f64>,
}

impl ListRow {
    pub fn digest(&self) -> Digest {
        let [weight, delay] = [self.weight, self.delay_ms].map(|x| x.map_or(u64::MAX, f64::to_bits));
        Digest::of(&[self.source.into(), self.target.into(), weight, delay])
    }
}

pub(super) struct ListFile<'a> {
    path: &'a Path,
    reader: SerializedFileReader<File>,
    /// Where in the file each of [`COLUMNS`] is.
    positions: [Option<usize>; 4],
}

impl<'a> ListFile<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        // A client of NFS drops a stale handle with that error, and then looks the name up anew.
        let file = File::open(path).or_else(|error| match error.kind() {
            std::io::ErrorKind::StaleNetworkFileHandle => File::open(path),
            _ => Err(error),
        });
        let file = file.map_err(|error| unreadable(path, error))?;
        let reader =
            unwinding(|| SerializedFileReader::new(file)).map_err(|error| unreadable(path, error))?;
        let mut positions = [None; 4];
        for (position, column) in
            reader.metadata().file_metadata().schema_descr().columns().iter().enumerate()
        {
            let name = column.path().string();
            let is_number =
                matches!(column.physical_type(), Type::INT32 | Type::INT64 | Type::FLOAT | Type::DOUBLE)
                    && column.max_rep_level() == 0
                    && column.type_scale() <= 0;
            match COLUMNS.iter().position(|known| *known == name) {
                Some(known) if is_number => positions[known] = Some(position),
                Some(_) => {
                    return Err(flaw(path, &format!("a column {name:?} that is not numbers"), "convert it"));
                }
                // pandas saves the index of a frame that was sorted or filtered.
                None if name.starts_with("__index_level_") => {}
                None => return Err(ModelError::unknown("column", &name, &COLUMNS)),
            }
        }
        match positions[..=TARGET].iter().position(Option::is_none) {
            Some(missing) => Err(flaw(path, &format!("no column {:?}", COLUMNS[missing]), "add it")),
            None => Ok(Self { path, reader, positions }),
        }
    }

    /// Refuses two columns of one name, since nothing says which of them is meant.
    pub fn check_names(&self) -> Result<()> {
        let columns = self.reader.metadata().file_metadata().schema_descr().columns();
        let is_repeated = |name: &&str| columns.iter().filter(|it| it.path().string() == *name).count() > 1;
        match COLUMNS.into_iter().find(is_repeated) {
            Some(name) => Err(flaw(self.path, &format!("several columns {name:?}"), "keep one")),
            None => Ok(()),
        }
    }

    /// Refuses a column of time deltas, whose µs or ns would be taken for ms.
    pub fn check_units(&self) -> Result<()> {
        let metadata = self.reader.metadata().file_metadata();
        let schema =
            metadata.key_value_metadata().into_iter().flatten().find(|it| it.key == arrow::SCHEMA_KEY);
        let column = schema.and_then(|it| arrow::column_of_time_deltas(it.value.as_ref()?));
        match self.positions.iter().position(|&it| it.is_some() && it == column) {
            Some(known) => {
                let what = format!("time deltas in the column {:?}", COLUMNS[known]);
                Err(flaw(self.path, &what, "give plain numbers, which for a delay are in ms"))
            }
            None => Ok(()),
        }
    }

    /// A digest of the footer: the length, place and extremes of every column of every row group.
    pub fn layout(&self) -> Digest {
        let chunks = self.reader.metadata().row_groups().iter().flat_map(|group| group.columns());
        let digests = chunks.map(|chunk| {
            let extent = [chunk.num_values(), chunk.data_page_offset(), chunk.compressed_size()];
            let extremes =
                chunk.statistics().into_iter().flat_map(|of| [of.min_bytes_opt(), of.max_bytes_opt()]);
            let bytes = extremes.flatten().flatten().map(|&byte| u64::from(byte));
            Digest::of(&extent.into_iter().map(|x| x as u64).chain(bytes).collect::<Vec<_>>())
        });
        digests.sum()
    }

    pub fn groups(&self) -> usize {
        self.reader.num_row_groups()
    }

    /// How many rows its footer says that it has.
    pub fn rows(&self) -> i64 {
        self.reader.metadata().file_metadata().num_rows()
    }

    /// Visits the rows of one of its [groups](Self::groups), and gives their digest.
    pub fn visit_group(&self, index: usize, mut visit: impl FnMut(ListRow) -> Result<()>) -> Result<Digest> {
        let broken = |error| unreadable(self.path, error);
        let group = self.reader.get_row_group(index).map_err(broken)?;
        let columns =
            self.positions.map(|position| position.map(|at| ListColumnReader::open(&*group, at)).transpose());
        let mut columns = columns.into_iter().collect::<Result<Vec<_>, _>>().map_err(broken)?;
        let (rows, mut digest) = (group.metadata().num_rows().max(0) as usize, Digest::default());
        for done in (0..rows).step_by(BATCH_ROWS) {
            let batch = BATCH_ROWS.min(rows - done);
            let mut numbers: [Vec<f64>; 4] = Default::default();
            for (i, column) in columns.iter_mut().enumerate() {
                let Some(column) = column else { continue };
                numbers[i] = unwinding(|| column.read(batch)).map_err(broken)?;
                self.check(i, &numbers[i], batch)?;
            }
            let [source, target, weight, delay] = &numbers;
            for i in 0..batch {
                let (weight, delay_ms) = (weight.get(i).copied(), delay.get(i).copied());
                let row = ListRow { source: source[i] as u32, target: target[i] as u32, weight, delay_ms };
                digest = digest + row.digest();
                visit(row)?;
            }
        }
        Ok(digest)
    }

    fn check(&self, column: usize, numbers: &[f64], rows: usize) -> Result<()> {
        let name = COLUMNS[column];
        if numbers.len() != rows {
            return Err(flaw(self.path, &format!("rows with no {name}"), "fill them in, or drop them"));
        }
        let (is_valid, fix): (fn(f64) -> bool, _) = match column {
            ..=TARGET => (|x| f64::from(x as u32) == x, "give whole numbers, from 0 within each population"),
            _ => (f64::is_finite, "give finite numbers"),
        };
        match numbers.iter().find(|&&x| !is_valid(x)) {
            Some(x) => Err(flaw(self.path, &format!("a {name} of {x}"), fix)),
            None => Ok(()),
        }
    }
}

/// The Parquet library panics on some kinds of damage. What it was reading is not used again.
fn unwinding<T>(read: impl FnOnce() -> Result<T, ParquetError>) -> Result<T, ParquetError> {
    catch_unwind(AssertUnwindSafe(read))
        .unwrap_or_else(|_| Err(ParquetError::General("it is damaged".to_owned())))
}

fn flaw(path: &Path, what: &str, fix: &str) -> ModelError {
    ModelError::invalid(format!("the list {} has {what}", path.display()), fix)
}

/// One column of one row group.
struct ListColumnReader {
    reader: ColumnReader,
    unsigned: bool,
}

impl ListColumnReader {
    fn open(group: &dyn RowGroupReader, position: usize) -> Result<Self, ParquetError> {
        let chunk = group.metadata().column(position);
        // The Parquet library would panic on this, and not return an error.
        if chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) < 0
            || chunk.compressed_size() < 0
        {
            return Err(ParquetError::General("a column lies outside the file".to_owned()));
        }
        let unsigned = chunk.column_descr().sort_order() == SortOrder::UNSIGNED;
        Ok(Self { reader: group.get_column_reader(position)?, unsigned })
    }

    /// The next `rows` numbers, less those that are null.
    fn read(&mut self, rows: usize) -> Result<Vec<f64>, ParquetError> {
        fn read<T: DataType>(
            reader: &mut ColumnReaderImpl<T>,
            rows: usize,
            widen: fn(T::T) -> f64,
        ) -> Result<Vec<f64>, ParquetError> {
            let mut values = Vec::with_capacity(rows);
            reader.read_records(rows, Some(&mut Vec::new()), None, &mut values)?;
            Ok(values.into_iter().map(widen).collect())
        }
        match &mut self.reader {
            ColumnReader::Int32ColumnReader(reader) if self.unsigned => {
                read(reader, rows, |x| f64::from(x as u32))
            }
            ColumnReader::Int32ColumnReader(reader) => read(reader, rows, f64::from),
            ColumnReader::Int64ColumnReader(reader) => read(reader, rows, |x| x as f64),
            ColumnReader::FloatColumnReader(reader) => read(reader, rows, f64::from),
            ColumnReader::DoubleColumnReader(reader) => read(reader, rows, |x| x),
            _ => Err(ParquetError::General("a column is not numbers".to_owned())),
        }
    }
}

pub(super) fn unreadable(path: &Path, cause: impl Display) -> ModelError {
    let fix = "give a Parquet file (plain, snappy or zstd) that every machine can read";
    ModelError::new(ErrorKind::File, format!("cannot read the list {}: {cause}", path.display()), fix)
}
