//! Streams the rows of a list, whichever numeric types its writer chose.

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use parquet::basic::{SortOrder, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use ranvier_simd::{Instructions, dispatch};

use super::arrow;
use super::batch::RowBatch;
use super::patient::PatientFile;
use crate::Digest;
use crate::error::{ErrorKind, ModelError, Result};

const COLUMNS: [&str; 4] = ["source", "target", "weight", "delay"];
const TARGET: usize = 1;
const BATCH_ROWS: usize = 2048;

pub(super) struct ListFile<'a> {
    path: &'a Path,
    reader: SerializedFileReader<PatientFile>,
    /// Where in the file each of [`COLUMNS`] is.
    positions: [Option<usize>; 4],
    /// The names and the positions of all other columns, in the order of their names.
    further: Vec<(String, usize)>,
}

impl<'a> ListFile<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        let file = PatientFile::open(path).map_err(|error| unreadable(path, error))?;
        let reader =
            unwinding(|| SerializedFileReader::new(file)).map_err(|error| unreadable(path, error))?;
        let (mut positions, mut further) = ([None; 4], Vec::new());
        for (position, column) in
            reader.metadata().file_metadata().schema_descr().columns().iter().enumerate()
        {
            let name = column.path().string();
            let is_number =
                matches!(column.physical_type(), Type::INT32 | Type::INT64 | Type::FLOAT | Type::DOUBLE)
                    && column.max_rep_level() == 0
                    && column.type_scale() <= 0;
            match COLUMNS.iter().position(|known| *known == name) {
                // pandas saves the index of a frame that was sorted or filtered.
                None if name.starts_with("__index_level_") => {}
                _ if !is_number => {
                    let what = format!("a column {name:?} that is not numbers");
                    return Err(flaw(path, &what, "convert it, or drop it"));
                }
                Some(known) => positions[known] = Some(position),
                None => further.push((name, position)),
            }
        }
        further.sort();
        match positions[..=TARGET].iter().position(Option::is_none) {
            Some(missing) => Err(flaw(path, &format!("no column {:?}", COLUMNS[missing]), "add it")),
            None => Ok(Self { path, reader, positions, further }),
        }
    }

    /// The names of its columns beside the [`COLUMNS`], in ascending order.
    pub fn further_names(&self) -> impl Iterator<Item = &str> {
        self.further.iter().map(|(name, _)| name.as_str())
    }

    /// The name and the position of each of the [`COLUMNS`], and then of each further one.
    fn columns(&self) -> impl Iterator<Item = (&str, Option<usize>)> {
        let further = self.further.iter().map(|(name, position)| (name.as_str(), Some(*position)));
        COLUMNS.into_iter().zip(self.positions).chain(further)
    }

    /// Refuses two columns of one name, since nothing says which of them is meant.
    pub fn check_names(&self) -> Result<()> {
        let columns = self.reader.metadata().file_metadata().schema_descr().columns();
        let is_repeated = |name: &&str| columns.iter().filter(|it| it.path().string() == *name).count() > 1;
        match self.columns().map(|it| it.0).find(is_repeated) {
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
        match self.columns().find(|it| it.1.is_some() && it.1 == column) {
            Some((name, _)) => {
                let what = format!("time deltas in the column {name:?}");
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

    /// Visits the rows of one of its [groups](Self::groups), a batch at a time, and gives their digest.
    pub fn visit_group(
        &self,
        index: usize,
        mut visit: impl FnMut(&RowBatch) -> Result<()>,
    ) -> Result<Digest> {
        let broken = |error| unreadable(self.path, error);
        let group = self.reader.get_row_group(index).map_err(broken)?;
        let open = |(name, at): (_, Option<_>)| {
            Ok((name, at.map(|at| ListColumnReader::open(&*group, at)).transpose()?))
        };
        let mut columns = self.columns().map(open).collect::<Result<Vec<_>, _>>().map_err(broken)?;
        let (rows, mut digest) = (group.metadata().num_rows().max(0) as usize, Digest::default());
        let mut batch = RowBatch { values: vec![Vec::new(); self.further.len()], ..RowBatch::default() };
        let mut ends = [Vec::new(), Vec::new()];
        for done in (0..rows).step_by(BATCH_ROWS) {
            let len = BATCH_ROWS.min(rows - done);
            let all =
                ends.iter_mut().chain([&mut batch.weights, &mut batch.delays_ms]).chain(&mut batch.values);
            for (nth, ((name, column), numbers)) in columns.iter_mut().zip(all).enumerate() {
                let Some(column) = column else { continue };
                unwinding(|| column.read(len, numbers)).map_err(broken)?;
                self.check(name, nth <= TARGET, numbers, len)?;
            }
            for (numbers, neurons) in ends.iter().zip([&mut batch.sources, &mut batch.targets]) {
                neurons.clear();
                neurons.extend(numbers.iter().map(|&it| low_word(it)));
            }
            digest = digest + batch.digest(self.further_names());
            visit(&batch)?;
        }
        Ok(digest)
    }

    /// Checks the `numbers` of so many `rows` in the column with this `name`, which `has_neurons` or else any finite numbers.
    fn check(&self, name: &str, has_neurons: bool, numbers: &[f64], rows: usize) -> Result<()> {
        if numbers.len() != rows {
            return Err(flaw(self.path, &format!("rows with no {name}"), "fill them in, or drop them"));
        }
        let is_valid = |x: f64| if has_neurons { f64::from(low_word(x)) == x } else { x.abs() <= f64::MAX };
        if dispatch!(Instructions::Best.level(), _ => numbers.iter().fold(true, |all, &x| all & is_valid(x)))
        {
            return Ok(());
        }
        let wrong = numbers.iter().find(|&&x| !is_valid(x)).expect("not all are valid");
        let fix = if has_neurons {
            "give whole numbers, from 0 within each population"
        } else {
            "give finite numbers"
        };
        Err(flaw(self.path, &format!("a {name} of {wrong}"), fix))
    }
}

/// A number that is whole and fits a `u32`, as that. Unlike a cast it is computed in vectors, and makes anything of other numbers.
#[inline(always)]
fn low_word(number: f64) -> u32 {
    (number + (1u64 << 52) as f64).to_bits() as u32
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

    /// Replaces some `numbers` by those of the next `rows`, less those that are null.
    fn read(&mut self, rows: usize, numbers: &mut Vec<f64>) -> Result<(), ParquetError> {
        fn read<T: DataType>(
            reader: &mut ColumnReaderImpl<T>,
            (rows, numbers): (usize, &mut Vec<f64>),
            widen: impl Fn(T::T) -> f64,
        ) -> Result<(), ParquetError> {
            let mut values = Vec::with_capacity(rows);
            reader.read_records(rows, Some(&mut Vec::new()), None, &mut values)?;
            numbers.resize(values.len(), 0.0);
            let both = numbers.iter_mut().zip(&values);
            dispatch!(Instructions::Best.level(), _ => for (number, value) in both {
                *number = widen(value.clone());
            });
            Ok(())
        }
        let wanted = (rows, numbers);
        match &mut self.reader {
            ColumnReader::Int32ColumnReader(reader) if self.unsigned => {
                read(reader, wanted, |x| f64::from(x as u32))
            }
            ColumnReader::Int32ColumnReader(reader) => read(reader, wanted, f64::from),
            ColumnReader::Int64ColumnReader(reader) => read(reader, wanted, |x| x as f64),
            ColumnReader::FloatColumnReader(reader) => read(reader, wanted, f64::from),
            ColumnReader::DoubleColumnReader(reader) => read(reader, wanted, |x| x),
            _ => Err(ParquetError::General("a column is not numbers".to_owned())),
        }
    }
}

pub(super) fn unreadable(path: &Path, cause: impl Display) -> ModelError {
    let fix = "give a Parquet file (plain, snappy or zstd) that every machine can read";
    ModelError::new(ErrorKind::File, format!("cannot read the list {}: {cause}", path.display()), fix)
}
