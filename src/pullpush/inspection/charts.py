"""The report's charts, as SVG images."""

import base64
import io
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, PercentFormatter

from pullpush.inspection.evaluation import Evaluation
from pullpush.inspection.run_statistics import RunStatistics
from pullpush.protocol.training_metrics import MAX_METRIC_COUNT, MetricSummary

_BLUE = "#2563eb"
_ORANGE = "#ea580c"
_GREEN = "#059669"
_PURPLE = "#9333ea"
_GRAY = "#6b7280"


@dataclass(frozen=True)
class Chart:
    """A figure of the report. `image` is a data URL."""

    title: str
    caption: str
    image: str
    is_wide: bool


def draw_charts(statistics: RunStatistics, evaluations: list[Evaluation]) -> list[Chart]:
    """Returns the charts for which the run has data."""
    charts = []

    def add_chart(title: str, caption: str, draw: Callable[[Axes], None], is_wide: bool = False) -> None:
        charts.append(Chart(title, caption, _render_image(draw, is_wide), is_wide))

    for name in evaluations[-1].metrics if evaluations else ():
        points = {entry.round: value for entry in evaluations if (value := entry.metrics.get(name)) is not None}
        add_chart(f"Held-out {name}", "Of the committed model.", partial(_draw_line, points=points))
    if evaluations and evaluations[-1].accuracy is not None:
        last = evaluations[-1]
        add_chart("Held-out accuracy", "Of the committed model.", lambda axes: _draw_accuracy(axes, evaluations))
        if last.class_accuracies:
            caption = f"At round {last.round}. Gray: no held-out samples."
            add_chart("Accuracy per class", caption, lambda axes: _draw_classes(axes, last))
    name_counts = Counter(name for record in statistics.rounds for name in record.metrics)
    for name, _ in name_counts.most_common(MAX_METRIC_COUNT):
        summaries = {record.round: record.metrics[name] for record in statistics.rounds if name in record.metrics}
        caption = "The median of the workers' means over a round."
        add_chart(f"Training {name}", caption, partial(_draw_training_metric, summaries=summaries))
    if statistics.timings:
        caption = "Collect is local training and upload. Other is time without a leader, or whose timings were lost."
        add_chart("Time per round", caption, lambda axes: _draw_phases(axes, statistics))
        caption = "From the last contributor's last step until 95% of live workers have verified the commit."
        add_chart("Sync time", caption, lambda axes: _draw_sync_time(axes, statistics))
    if statistics.rounds:
        caption = "Median distance of a worker's update from the average."
        add_chart("Worker spread", caption, lambda axes: _draw_spread(axes, statistics))
        caption = "A commit needs at least the quorum."
        add_chart("Contributors", caption, lambda axes: _draw_contributors(axes, statistics))
        caption = "The part of its nominal weight that each worker kept. Gray: absent or refused."
        if statistics.audits:
            caption += " Dot: a round that passed an audit. Cross: one that failed."
        add_chart("Weight per worker", caption, lambda axes: _draw_trust(axes, statistics), is_wide=True)
    return charts


def _render_image(draw: Callable[[Axes], None], is_wide: bool) -> str:
    with matplotlib.rc_context({"svg.fonttype": "none", "font.size": 9, "legend.frameon": False}):
        figure = Figure(figsize=(11, 3.6) if is_wide else (5.4, 2.7), layout="constrained")
        axes = figure.subplots()
        axes.spines[["top", "right"]].set_visible(False)
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
        axes.set_xlabel("round")
        draw(axes)
        if axes.get_legend_handles_labels()[0]:
            figure.legend(loc="outside upper right", ncols=5)
        image = io.BytesIO()
        figure.savefig(image, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    return "data:image/svg+xml;base64," + base64.b64encode(image.getvalue()).decode()


def _draw_line(axes: Axes, points: dict[int, float], color: str = _BLUE, label: str | None = None) -> None:
    axes.plot(list(points), list(points.values()), color=color, label=label, marker="." if len(points) < 40 else "")
    axes.grid(visible=True, axis="y", alpha=0.3)


def _draw_accuracy(axes: Axes, evaluations: list[Evaluation]) -> None:
    points = {evaluation.round: evaluation.accuracy for evaluation in evaluations if evaluation.accuracy is not None}
    _draw_line(axes, points, label="overall")
    classes = {
        evaluation.round: [value for value in evaluation.class_accuracies if value is not None]
        for evaluation in evaluations
    }
    if worst := {round_number: min(values) for round_number, values in classes.items() if values}:
        _draw_line(axes, worst, _ORANGE, "worst class")
    axes.set_ylim(0, 1)
    axes.yaxis.set_major_formatter(PercentFormatter(1))


def _draw_training_metric(axes: Axes, summaries: dict[int, MetricSummary]) -> None:
    sites = sorted({site for summary in summaries.values() for site in summary.site_medians})
    for site in sites if len(sites) > 1 else ():
        values = [summary.site_medians.get(site, np.nan) for summary in summaries.values()]
        axes.plot(list(summaries), values, linewidth=0.8, alpha=0.6, label=f"site {site}")
    _draw_line(axes, {number: summary.median for number, summary in summaries.items()}, "black", "all workers")


def _draw_classes(axes: Axes, evaluation: Evaluation) -> None:
    values = np.array(evaluation.class_accuracies, float)
    values = values[: np.flatnonzero(~np.isnan(values)).max(initial=0) + 1]  # A model can have unused outputs.
    edges = np.arange(len(values) + 1) - 0.5
    axes.stairs(np.nan_to_num(values), edges, fill=True, color=_BLUE, alpha=0.8)
    axes.stairs(np.isnan(values), edges, fill=True, color=_GRAY, alpha=0.3)
    axes.set(xlabel="class", ylim=(0, 1), xlim=(-0.5, len(values) - 0.5))
    axes.yaxis.set_major_formatter(PercentFormatter(1))


def _draw_phases(axes: Axes, statistics: RunStatistics) -> None:
    phases = {"collect": _BLUE, "weigh": _PURPLE, "reduce": _ORANGE, "commit": _GREEN}
    edges = np.arange(len(statistics.records)) + 0.5
    bottom = np.zeros(len(statistics.rounds))
    for phase, color in phases.items():
        top = bottom.copy()
        for timing in statistics.timings:
            top[timing.round - 1] += getattr(timing, f"{phase}_seconds")
        axes.stairs(top, edges, baseline=bottom, fill=True, color=color, alpha=0.8, label=phase)
        bottom = top
    axes.stairs(
        np.maximum(statistics.round_seconds, bottom),
        edges,
        baseline=bottom,
        fill=True,
        color=_GRAY,
        alpha=0.4,
        label="other",
    )
    axes.set(ylabel="seconds", ylim=(0, None))


def _draw_sync_time(axes: Axes, statistics: RunStatistics) -> None:
    _draw_line(
        axes, {timing.round: timing.sync_seconds for timing in statistics.timings if timing.sync_seconds is not None}
    )
    axes.set(ylabel="seconds", ylim=(0, None))


def _draw_spread(axes: Axes, statistics: RunStatistics) -> None:
    _draw_line(axes, {record.round: record.commit.spread for record in statistics.rounds})
    axes.set_ylim(0, None)


def _draw_contributors(axes: Axes, statistics: RunStatistics) -> None:
    _draw_line(axes, {record.round: len(record.contributors) for record in statistics.rounds}, label="contributors")
    _draw_line(axes, {record.round: record.quorum for record in statistics.rounds}, _GRAY, "quorum")
    axes.set_ylim(0, 1.05 * len(statistics.worker_sites))
    axes.yaxis.set_major_locator(MaxNLocator(6, integer=True))


def _draw_trust(axes: Axes, statistics: RunStatistics) -> None:
    trust = np.full((len(statistics.worker_sites), len(statistics.rounds)), np.nan, np.float32)
    for column, record in enumerate(statistics.rounds):
        for contribution in record.sealed:
            trust[contribution.worker, column] = contribution.trust
    colors = matplotlib.colormaps["RdYlBu"].with_extremes(bad="#d1d5db")
    extent = (0.5, trust.shape[1] + 0.5, trust.shape[0] - 0.5, -0.5)
    image = axes.imshow(trust, colors, vmin=0, vmax=1, aspect="auto", extent=extent)
    axes.figure.colorbar(image, ax=axes, pad=0.01)
    events = [event for record in statistics.rounds for event in record.audit_events]
    for marker, is_passed in ((".", True), ("x", False)):
        selected = [event for event in events if (event.verdict == "passed") == is_passed and event.rounds]
        rounds, workers = [event.rounds[-1] for event in selected], [event.worker for event in selected]
        axes.scatter(rounds, workers, s=12, color="white" if is_passed else "black", marker=marker, linewidths=1)
    axes.set_ylabel("worker")
    axes.yaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
