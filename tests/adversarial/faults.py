"""Draws faults for the injector. Several kinds of seeded test share this."""

OUTPUTS = """input activation nonlinearity weight_grad bias_grad grad_after_evidence reduction_sum
reduced_grad optimizer_state weights evidence tally checkpoint any""".split()  # noqa: SIM905
OPS = ["flip", "flip", "stuck_at_1", "zero", "swap", "stale", "cancel"]
PICKS = ["random", "smallest", "contiguous", "stride32", "fixed"]
FEATURES = ["momentum", "dropout", "grad_clip", "uneven_batches"]
ANOMALIES = ["overflow", "loss_spike", "zero_grad", "denormal"]


def corruption(r, name, chip):
    """A `[[corruption]]` of the scenario format, drawn from the `random.Random` that `r` is.

    Without a `chip` it is for an injector's plan, whose `chips` the caller adds.
    """
    fault = {
        "id": name,
        **({} if chip is None else {"run": "r", "worker": chip}),
        "output": r.choice(OUTPUTS),
        "op": r.choice(OPS),
        "bits": r.choice([[0], [22], [30], [31], list(range(32))]),
        "elements": r.choice([1, 4, 32]),
        "pick": r.choice(PICKS),
        "during": r.choice([["train"], ["train"], ["train", "replay"]]),
        "on_recompute": r.choice(["correct", "identical", "different"]),
    }
    step = r.choice([1, 99, 100, 101, 150, 200, 237, 300, 400])
    if fault["output"] == "checkpoint":
        step = r.choice([100, 200])
    often = [{"onset": step, "every": r.choice([1, 50, 5000])}, {"onset": step, "rate": 0.02}]
    return fault | r.choice([{"steps": [step]}, *often])


def unscheduled_corruption(r, name, chip=None):
    """The same draw, but the caller says in which steps it strikes."""
    timing = "steps", "onset", "every", "rate"
    return {key: value for key, value in corruption(r, name, chip).items() if key not in timing}
