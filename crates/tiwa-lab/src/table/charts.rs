//! The SVG charts of `tiwa-lab table`.

use std::ops::Range;

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};

use super::Run;
use crate::time_breakdown::StepMeans;

const WIDTH: u32 = 900;
const FONT: (&str, u32) = ("sans-serif", 15);
const STEP_NAMES: [&str; 5] =
    ["directory", "first request", "first reply", "seventh reply", "remaining pieces"];
/// Okabe and Ito's palette, which colour-blind readers can tell apart.
const COLORS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(0, 0, 0),
];
/// Bounds every axis, since a report may have been edited.
const VALUE_RANGE: Range<f64> = 0.001..1e9;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// The read latencies of one run.
struct Series {
    label: String,
    /// Each has its x value, and the median and the 99th percentile unless they are refusals.
    points: Vec<(f64, [Option<f64>; 2])>,
}

/// Returns each chart's file name and content.
pub(super) fn draw_charts(runs: &[Run]) -> Result<[(&'static str, String); 3]> {
    let list_series = |list_points: fn(&Run) -> Vec<_>| {
        let series =
            runs.iter().map(|run| Series { label: run.label.clone(), points: list_points(run) });
        Vec::from_iter(series)
    };
    let by_load = list_series(|run| {
        let intervals = run.intervals.iter().filter(|interval| interval.read.count > 0);
        let points = intervals
            .map(|it| (it.read.count as f64 / it.duration_s, [it.read.p50_ms, it.read.p99_ms]));
        points.collect()
    });
    let by_peers = list_series(|run| {
        let read = &run.profile.time_breakdown.read;
        vec![(run.peers as f64, [read.p50_ms, read.p99_ms])]
    });
    let breakdown_height = 2 * (100 + 36 * runs.len() as u32) + 40;
    let load_label = "reads a second, in every 10 s";
    Ok([
        ("breakdown.svg", draw_svg(breakdown_height, |area| draw_breakdown(area, runs))?),
        ("latency-by-load.svg", draw_svg(480, |area| draw_latencies(area, load_label, &by_load))?),
        ("latency-by-peers.svg", draw_svg(480, |area| draw_latencies(area, "peers", &by_peers))?),
    ])
}

fn draw_svg(height: u32, draw: impl FnOnce(&Area) -> Result<()>) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
        area.fill(&WHITE)?;
        draw(&area)?;
        area.present()?;
    }
    Ok(svg)
}

fn clamp_value(value: f64) -> f64 {
    value.clamp(VALUE_RANGE.start, VALUE_RANGE.end)
}

/// Draws `labels` side by side, each after a square of its colour.
fn draw_legend<'a>(area: &Area, labels: impl ExactSizeIterator<Item = &'a str>) -> Result<()> {
    let width = (WIDTH as i32 - 40) / labels.len().max(1) as i32;
    for ((index, label), color) in (0..).zip(labels).zip(COLORS.iter().cycle()) {
        let x = 20 + index * width;
        area.draw(&Rectangle::new([(x, 12), (x + 12, 24)], color.filled()))?;
        area.draw(&Text::new(label.to_owned(), (x + 18, 12), FONT))?;
    }
    Ok(())
}

fn draw_breakdown(area: &Area, runs: &[Run]) -> Result<()> {
    let (legend, body) = area.split_vertically(40);
    draw_legend(&legend, STEP_NAMES.into_iter())?;
    let reads = runs.iter().map(|run| &run.profile.time_breakdown.read);
    let panels = [
        ("A typical read", Vec::from_iter(reads.clone().map(|read| read.typical))),
        ("The slowest 1% of the answered reads", reads.map(|read| read.slowest).collect()),
    ];
    for (panel, (title, bars)) in body.split_evenly((2, 1)).iter().zip(panels) {
        draw_bars(panel, title, runs, &bars)?;
    }
    Ok(())
}

/// Draws one stacked bar for each of `runs`, the first at the top.
fn draw_bars(area: &Area, title: &str, runs: &[Run], bars: &[Option<StepMeans>]) -> Result<()> {
    let bars = bars
        .iter()
        .map(|bar| bar.map(|it| it.list_steps_ms()).unwrap_or_default().map(clamp_value));
    let max_ms = bars.clone().map(|steps| steps.iter().sum()).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, FONT)
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(220)
        .build_cartesian_2d(0.0..1.05 * max_ms, runs.len() as f64 - 0.5..-0.5)?;
    (chart.configure_mesh().disable_y_mesh().y_labels(0).max_light_lines(0).label_style(FONT))
        .x_label_formatter(&|time_ms| format!("{time_ms:.0}"))
        .x_desc("ms")
        .draw()?;
    for ((row, steps), run) in (0..).map(f64::from).zip(bars).zip(runs) {
        let mut start_ms = 0.0;
        chart.draw_series(steps.into_iter().zip(COLORS).map(|(step_ms, color)| {
            start_ms += step_ms;
            Rectangle::new(
                [(start_ms - step_ms, row - 0.35), (start_ms, row + 0.35)],
                color.filled(),
            )
        }))?;
        let y = chart.backend_coord(&(0.0, row)).1 - area.get_base_pixel().1;
        area.draw(&Text::new(run.label.clone(), (20, y - 6), FONT))?;
    }
    Ok(())
}

/// A percentile that is a refusal is a cross at the top.
fn draw_latencies(area: &Area, x_label: &str, series: &[Series]) -> Result<()> {
    let (legend, body) = area.split_vertically(40);
    draw_legend(&legend, series.iter().map(|it| it.label.as_str()))?;
    let points = series.iter().flat_map(|it| &it.points);
    let max_x = points.clone().map(|&(x, _)| clamp_value(x)).fold(1.0, f64::max);
    let latencies_ms = points.flat_map(|(_, values)| values).flatten().copied().map(clamp_value);
    let (min_ms, max_ms) =
        latencies_ms.fold((500.0, 1000.0), |(min, max), it| (it.min(min), it.max(max)));
    let mut chart = ChartBuilder::on(&body)
        .caption("Read latency: median (ring), 99th percentile (disc), refused (cross)", FONT)
        .margin(10)
        .x_label_area_size(44)
        .y_label_area_size(76)
        .build_cartesian_2d(
            0.0..1.05 * max_x,
            (0.8 * min_ms..1.5 * max_ms).log_scale().base(2.0),
        )?;
    let format_tick = |value: &f64| format!("{value:.0}");
    (chart.configure_mesh().max_light_lines(0).label_style(FONT).x_desc(x_label).y_desc("ms"))
        .x_label_formatter(&format_tick)
        .y_label_formatter(&format_tick)
        .draw()?;
    for (Series { points, .. }, color) in series.iter().zip(COLORS.iter().cycle()) {
        for &(x, values) in points {
            for (value, style) in values.into_iter().zip([color.stroke_width(2), color.filled()]) {
                let point = (clamp_value(x), value.map_or(1.4 * max_ms, clamp_value));
                match value {
                    Some(_) => chart.draw_series([Circle::new(point, 4, style)])?,
                    None => chart.draw_series([Cross::new(point, 4, color.stroke_width(2))])?,
                };
            }
        }
    }
    Ok(())
}
