//! The positions of a population, and masks.

use std::array::from_fn;

use ranvier_space::{Arrangement, Bounds, Interval, Mask, Point, Positions, Shape};

use super::value::value;
use crate::error::Result;
use crate::node::Node;
use crate::{Digest, LARGEST, Value, schema};

/// The `positions` of a population with this `name` and `size`.
pub(super) fn positions(node: Node, name: &str, size: u32) -> Result<Positions> {
    node.table(schema::POSITIONS)?;
    let given: Vec<_> =
        ["grid", "drawn", "points"].into_iter().filter_map(|key| Some((key, node.get(key)?))).collect();
    let dimensions = match given[..] {
        [] => dimensions(node.require("extent")?)?,
        [("points", points)] => dimensions(points.find("/0").unwrap_or(points))?,
        [(_, list)] => dimensions(list)?,
        [(first, _), (second, other), ..] => {
            return other
                .refuse(format!("the neurons are laid out by both {first} and {second}"), "keep one");
        }
    };
    let center = node.optional("center", |center| point(center, dimensions))?.unwrap_or_default();
    let extent = node.optional("extent", |sides| along_axes(sides, dimensions, 0.0, length))?;
    let extent = extent.map(|sides| Bounds { center, half: sides.map(|side| side / 2.0) });
    // `wrap` gives neurons at an edge as many partners as the rest, which is a choice of model and no
    // measured gain. It is off as in NEST, since tissue has edges. Turn it on where a small sheet stands for
    // a large one. It has no entry of its own, and journal/wiring-by-distance.md has the wiring.
    let wraps = match node.get("wrap") {
        Some(each) if each.json.is_array() => along_axes(each, dimensions, false, Node::flag)?,
        Some(all) => all.flag().map(|wraps| from_fn(|axis| wraps && axis < dimensions))?,
        None => [false; 3],
    };
    if extent.is_none()
        && (wraps.contains(&true) || node.get("center").is_some() || node.get("grid").is_some())
    {
        node.require("extent")?;
    }

    // The name keys the draws, and not the population's place, so they stay when others are added before it.
    let seed = node.optional("seed", |seed| seed.whole(0..=1 << 53))?.unwrap_or(0);
    let seed = Digest::of(&Vec::from_iter([seed].into_iter().chain(name.bytes().map(u64::from)))).short();
    let drawn = |axes: [Value; 3]| {
        let spanned = Bounds::spanning(axes.map(|axis| Interval::new(axis.extremes().0, axis.extremes().1)));
        (Arrangement::Drawn { axes: Box::new(axes), seed }, spanned)
    };
    let (arrangement, spanned) = match (given.first(), extent) {
        (Some(&("grid", shape)), Some(extent)) => (grid(shape, dimensions, size)?, extent),
        (Some(&("drawn", axes)), _) => drawn(along_axes(axes, dimensions, Value::Constant(0.0), value)?),
        (None, Some(extent)) => drawn(extent.axes().map(|axis| Value::uniform(axis.low, axis.high))),
        _ => points(node.require("points")?, dimensions, size)?,
    };
    if let (Some(seed), Arrangement::Grid(_) | Arrangement::Given(_)) = (node.get("seed"), &arrangement) {
        return seed.refuse("these positions are not drawn", "remove this");
    }
    if let (Some(extent), Some((_, layout))) = (extent, given.first()) {
        check_inside(*layout, &spanned, &extent)?;
    }
    Ok(Positions::new(size, dimensions, extent.unwrap_or(spanned), wraps, arrangement))
}

fn grid(node: Node, dimensions: usize, size: u32) -> Result<Arrangement> {
    let shape = along_axes(node, dimensions, 1, |count| Ok(count.whole(1..=u32::MAX.into())? as u32))?;
    let points: f64 = shape.into_iter().map(f64::from).product();
    if points != f64::from(size) {
        return node.refuse(
            format!("the grid has {points} points for {size} neurons"),
            "make the size their number",
        );
    }
    Ok(Arrangement::Grid(shape))
}

fn points(node: Node, dimensions: usize, size: u32) -> Result<(Arrangement, Bounds)> {
    let points = node.each(|item| point(item, dimensions))?;
    if points.len() != size as usize {
        return node.refuse(
            format!("there are {} points for {size} neurons", points.len()),
            "give one for each neuron",
        );
    }
    let bounds = Bounds::around(&points);
    Ok((Arrangement::Given(points.into()), bounds))
}

fn check_inside(layout: Node, spanned: &Bounds, extent: &Bounds) -> Result<()> {
    for ((name, have), allowed) in ["x", "y", "z"].into_iter().zip(spanned.axes()).zip(extent.axes()) {
        let rounding = 1e-12 * allowed.abs().high;
        if have.low < allowed.low - rounding || have.high > allowed.high + rounding {
            return layout.refuse(
                format!(
                    "{name} goes from {} to {}, and the extent from {} to {}",
                    have.low, have.high, allowed.low, allowed.high
                ),
                "enlarge the extent, move its center, or give a distribution bounds",
            );
        }
    }
    Ok(())
}

/// A mask, for neurons that lie in so many `dimensions`.
pub(crate) fn mask(node: Node, dimensions: usize) -> Result<Mask> {
    let (name, table) = node.choice("mask", schema::MASKS)?;
    table.table(schema::mask(name))?;
    let own = if matches!(name, "spherical" | "box" | "ellipsoidal") { 3 } else { 2 };
    if own > dimensions {
        let fix = "use circular, elliptical or rectangular";
        return node.refuse(format!("a {name} mask has three dimensions, and the neurons have two"), fix);
    }
    let size = |key| length(table.require(key)?);
    let angle = |key| Ok(table.optional(key, Node::number)?.unwrap_or(0.0));
    let mut center = table.optional("anchor", |anchor| point(anchor, own))?.unwrap_or_default();
    let (shape, half) = match name {
        "circular" | "spherical" => (Shape::Round, [size("radius")?; 3]),
        "elliptical" => (Shape::Round, [size("major_axis")? / 2.0, size("minor_axis")? / 2.0, 0.0]),
        "ellipsoidal" => {
            (Shape::Round, [size("major_axis")? / 2.0, size("minor_axis")? / 2.0, size("polar_axis")? / 2.0])
        }
        "doughnut" => {
            let outer = size("outer_radius")?;
            let inner = table.require("inner_radius")?;
            let inner = inner
                .number_that(|it| (0.0..outer).contains(&it), "a radius from 0 to below the outer one")?;
            (Shape::Ring { hole: inner / outer }, [outer; 3])
        }
        _ => {
            let (low, high) =
                (point(table.require("lower_left")?, own)?, point(table.require("upper_right")?, own)?);
            if (0..own).any(|axis| high[axis] - low[axis] < 1.0 / LARGEST) {
                return table
                    .refuse("the corners enclose nothing", "put upper_right above lower_left on each axis");
            }
            center = from_fn(|axis| center[axis] + low[axis].midpoint(high[axis]));
            (Shape::Box, from_fn(|axis| (high[axis] - low[axis]) / 2.0))
        }
    };
    Ok(Mask::new(shape, &half[..own], center, [angle("azimuth_angle")?, angle("polar_angle")?]))
}

fn dimensions(list: Node) -> Result<usize> {
    let len = list.json.as_array().map(Vec::len).filter(|len| (2..=3).contains(len));
    len.map_or_else(|| list.expected("a list with an entry for x and y, and perhaps for z"), Ok)
}

/// A list with an item for each of so many `dimensions`. In two, z gets the `default`.
fn along_axes<'a, T: Copy>(
    list: Node<'a>,
    dimensions: usize,
    default: T,
    read: impl Fn(Node<'a>) -> Result<T>,
) -> Result<[T; 3]> {
    let items = list.each(read)?;
    if items.len() != dimensions {
        return list.refuse(
            format!("there are {} entries for {dimensions} dimensions", items.len()),
            "give one for each axis",
        );
    }
    Ok(from_fn(|axis| items.get(axis).copied().unwrap_or(default)))
}

fn point(list: Node, dimensions: usize) -> Result<Point> {
    along_axes(list, dimensions, 0.0, |x| x.number_that(|x| x.abs() <= LARGEST, "a coordinate"))
}

fn length(node: Node) -> Result<f64> {
    node.number_that(|length| (1.0 / LARGEST..=LARGEST).contains(&length), "a length above 0")
}
