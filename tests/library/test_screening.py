"""What a certificate says that the checks do not see, when ranks and steps differ."""

from replayaudit.evidence_pb2 import Screening
from replayaudit.record.screening import MAX_UNSEEN, MAX_UNSEEN_BYTES, weakest


def unseen_by(*ranks):
    combined = weakest(Screening(unseen=each).SerializeToString() for each in ranks)
    return list(Screening.FromString(combined).unseen)


def test_what_any_rank_does_not_see_is_listed_once():
    assert unseen_by(["norms"], [], ["norms", "attention"]) == ["attention", "norms"]


def test_a_long_list_is_cut_to_what_the_judge_takes_and_says_so():
    texts = [f"kernel {n:02} " + "é " * 300 for n in range(40)]
    listed = unseen_by(texts)
    assert len(listed) == MAX_UNSEEN and listed[-1].startswith("more")
    assert max(len(text.encode()) for text in listed) <= MAX_UNSEEN_BYTES
    # Ranks may be combined in any order, and must still report alike.
    assert unseen_by(unseen_by(texts[20:]), unseen_by(texts[:20])) == listed
