"""`make plot`: draws the picture in docs from the figures in bench/results."""

from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from drills import read_lines
from overhead import overheads

RESULTS = Path(__file__).parent / "results"
DOCS = RESULTS.parents[1] / "docs"
LINES = [
    ("sweep-baseline", "replay-1", "Baseline, replaying everything", "#b5541c"),
    ("sweep-baseline", "replay-0.05", "Baseline, replaying 5%", "#6b6b6b"),
    ("sweep-shipped", "shipped", "Shipped: every step checked", "#1565c0"),
]


def by(key: str, name: str) -> dict[int, list[dict]]:
    shapes = defaultdict(list)
    for result in read_lines(RESULTS / f"{name}.jsonl"):
        shapes[result[key]].append(result)
    return dict(sorted(shapes.items()))


def by_width(name: str, variant: str) -> dict[int, list[float]]:
    return {width: overheads(results)[variant] for width, results in by("width", name).items()}


def detection_rate(variant: str) -> str:
    results = read_lines(RESULTS / "detection.jsonl")
    named = [bool(r["named_at"]) for r in results if r["experiment"] == f"{variant}/activation"]
    return f"named the chip in {sum(named)} of {len(named)} runs"


def draw_widths() -> None:
    figure, (top, bottom) = plt.subplots(
        2, sharex=True, figsize=(8, 5.5), height_ratios=[1, 2.5], layout="constrained"
    )
    for offset, (name, variant, title, colour) in zip((1, 0.98, 1.02), LINES, strict=True):
        axes, found = top if variant == "replay-1" else bottom, by_width(name, variant)
        places, medians = [width * offset for width in found], list(map(median, found.values()))
        axes.plot(places, medians, "o-", color=colour, label=f"{title}: {detection_rate(variant)}")
        axes.vlines(places, *([f(p) for p in found.values()] for f in (min, max)), colour, lw=1)
    bottom.axhline(5, color="black", linestyle=":", linewidth=1, label="The 5% limit")
    bottom.set_xscale("log", base=2)
    widths = list(by("width", "sweep-baseline"))
    bottom.set_xticks(widths, [f"{width:,}" for width in widths])
    bottom.set_xlabel("Model width. Points are medians, and bars run from best to worst round.")
    for axes in top, bottom:
        axes.yaxis.set_major_formatter("{x:.0f}%")
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="y", alpha=0.25)
    figure.supylabel("Added training time", fontsize=10)
    figure.legend(loc="outside upper center", frameon=False, alignment="left").set_title(
        "One chip flips an activation's lowest bit once in 5,000 steps, for 20,000 steps"
    )
    figure.savefig(DOCS / "overhead.svg", metadata={"Date": None})


if __name__ == "__main__":
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10})
    draw_widths()
