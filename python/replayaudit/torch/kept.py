"""Tapes kept in the run's folder, so that the next job can hear a case that a crash cut short.

A tape needs no model and no data, so it does not matter where that job resumes. But its kernels
may be others. So a tape is kept only if its own chip, playing it, got something else than it had
claimed, and the later hearing counts only if every witness gets just that.
"""

import json
import logging
from collections.abc import Sequence
from zipfile import BadZipFile, ZipFile

from replayaudit.crew import Crew
from replayaudit.evidence_pb2 import Claim, Hearing
from replayaudit.torch.replaying import CRASH, Player

#: The hearing waits for the writing. A larger gradient's tape is made anew if its step comes again.
MAX_KEPT_BYTES = 1 << 30

log = logging.getLogger("replayaudit")


def keep(player: Player, claim: Claim) -> None:
    """Saves a claim that this chip has just made, with the tape that it has offered."""
    crew, work = player.crew, claim.work

    def posted(key: str) -> bytes:
        return crew.board.fetch(crew.rank, key)

    if crew.folder.tape_path(claim).exists():  # writing it again could tear it
        return
    if int(posted(f"size/{work.inputs}")) > MAX_KEPT_BYTES or player.runs_custom_code(work):
        return
    again = player.play_again(work)
    if again in (claim.fingerprint, crew.claim(work, CRASH).fingerprint):
        return
    crew.folder.keep_open(claim)
    leaves = json.loads(posted(f"tape/{work.inputs}"))[1]
    try:
        with ZipFile(crew.folder.tape_path(claim), "w") as file:
            file.writestr(f"taped/{work.inputs}", again)
            for name in {work.inputs, *leaves}:
                file.writestr(f"tape/{name}", posted(f"tape/{name}"))
    except OSError as error:
        log.warning("this case may be lost in a crash: %s", error)


def offer_again(crew: Crew, unheard: Sequence[Claim]) -> list[Claim]:
    """A collective. Returns the claims whose tapes are whole, and now on their ranks' boards."""
    mine = [claim for claim in unheard if claim.work.rank == crew.rank and _post(crew, claim)]
    everyones = crew.board.meet(Hearing(claims=mine).SerializeToString())
    return list(Hearing.FromString(everyones).claims)


def _post(crew: Crew, claim: Claim) -> bool:
    try:
        with ZipFile(crew.folder.tape_path(claim)) as file:  # whose checksums show a torn one
            posts = {name: file.read(name) for name in file.namelist()}
    except (OSError, EOFError, BadZipFile):
        return False
    for key, value in posts.items():
        crew.board.post(key, value)
    return True
