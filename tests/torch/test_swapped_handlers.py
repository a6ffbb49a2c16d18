"""A script may swap a signal's handler while the audit stands in for it, and put it back later."""

import signal

from replayaudit.torch.replay.others import handlers, putting_off_signals


def test_stand_ins_that_a_script_puts_back_neither_pile_up_nor_lose_a_signal():
    heard = []
    before = signal.signal(signal.SIGUSR1, own := lambda number, _: heard.append(number))
    try:
        for _ in range(3):
            with putting_off_signals():
                old = signal.signal(signal.SIGUSR1, signal.SIG_IGN)
            signal.signal(signal.SIGUSR1, old)
        signal.raise_signal(signal.SIGUSR1)
        assert heard == [signal.SIGUSR1] and handlers()[signal.SIGUSR1] is own
    finally:
        signal.signal(signal.SIGUSR1, before)
