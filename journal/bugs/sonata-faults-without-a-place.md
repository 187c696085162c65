# A fault in a SONATA file gave Python's own error, or a wrong cause

**How it showed.** A table with commas gave a `KeyError`, a word as `receptor_type` a `ValueError`, and a column `population` "the type is missing". Spikes of a misspelt
population vanished. Pulses that touched were refused, as was `${date}` in the name of a report.

**Cause.** Files became plain dictionaries and data frames at once, so no value knew its origin, and nothing checked its type.

**Fix.** Each kind of file has one reader whose values keep their place: `Entry` for JSON, `Table` for text, and `Rows` for nodes and edges. A value is checked only
when it is used, so what PointNet never reads cannot be refused. A table's separator is the one that sets apart the columns which it must have.

**How we know.** Each key, cell and dataset of a small circuit was given 15 to 24 wrong values in turn: about 2,960 circuits, none of which gave another error than `ModelError`.
About half of them were also given to PointNet. That showed that it runs empty node sets and overlapping pulses, takes `"enabled": null` for false, and ignores both a column `receptor_type`
and the `dynamics_params` of single nodes and edges. It also runs much that is plainly wrong, such as an id of 1.5 or an unknown module, and loses spikes over it. That stays refused.

**Test.** `tests/package/test_sonata_mistakes.py`.
