# The dashboard showed one run's answer under another's name

**Found by** an independent review in a real browser, with eight smaller faults.

| how it showed | cause | fix |
|---|---|---|
| A verdict's link led to a healthy namesake, or nowhere | Links had the bare name, and the list omits a replaced run | A link goes by the full name, and such a run is asked for by itself |
| With its node down, one run's verdict stood under the next one's name | Only an answer redrew the page | A change of view hides the old one at once |
| A repaired host was "Named", and one that another run had named had "No complaint" | The table knew only this run's verdicts | It takes each host's state from `Machines`. The order of hosts still goes by this run's troubles |
| A proof's mark lay under its original's | The older one was drawn last | A usable proof is |
| "0 of 0 hosts" after the nodes' restart | Reports live in the leader's memory | It says that they are not known |
| "A majority answers" while cut off | A failed poll left that card alone | It says that it cannot reach its node |
| Commands lacked the folder | The page did not know it | `dashboard FOLDER` sends it in a header |
| Machines was unreadable on a phone | Three columns that did not wrap | They are stacked |
| A parser's error after the dashboard's restart; a lost focus | Plain text was read as JSON; a redraw replaced the focused element | The text is shown; the focus goes to that element's successor |

**Tests.** cmd/replayaudit/dashboard_truth_test.go, in Chromium. The check for each row fails with the page's former files. The second row and the repaired host come after the link, so we also took out their fixes alone.

**Cost.** One more call with each listing of hosts.

**What the fix broke.** It also put the folder into the `verify` command, which had it already, and so broke a path with a space. An independent review found that.
