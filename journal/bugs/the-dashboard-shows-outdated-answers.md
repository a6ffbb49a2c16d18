# The dashboard showed six untrue things

An independent review saw them in a browser. They had three causes.

| cause | seen | now |
|---|---|---|
| A part of the page was fetched or cached apart from what it describes | One run's hosts under another's name, for 4 s. Advice to override the ledger on a live page | The hosts are part of a run's details, and drawn with them. The nodes' health is dropped when the ledger's state or leader changes |
| The page asked by a name that can pass to another run | A new run replaced the open one, without a notice | The address takes the run's full name as soon as it is known, so that a reload and the history keep it too |
| The service did not say what it did not know, or left the page to join two answers | "1 of 1 host" of three. A green "clean" for a deleted folder. Another run's named host last, and not found | `Hosts` counts the unknown, and ranks and searches by all runs' verdicts. `Status` marks files that the node could not see |

**Not chosen.** Storing every host's name in the ledger would give a whole list after a failover, but it is the growth that
launches as differences have just removed. The hosts that certificates and verdicts name are listed instead, which is all three of a rehearsal.

**First try.** The headline stayed green while a job ran, since its agents then check the files. But an agent that loses the folder
reports nothing either, so the caveat now holds whenever the node cannot see.

**Cost.** `Hosts` now builds the machines' histories, and the page no longer asks for them, so a poll does the same work in one call fewer.
