package drill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// machine is a node, a host or a chip, as the target of an event.
type machine struct {
	name     string
	netName  string // Its name on the network.
	dir      string // Its disk.
	programs []*process.Program

	node *node
	job  *job
	host *host
	chip string
}

// victims are the machines that an event's target and sides resolve to at one time.
type victims struct {
	machines []machine
	sides    [][]machine
}

func (v victims) names() []string {
	names := func(ms []machine) []string { return each(ms, func(m machine) string { return m.name }) }
	if v.sides == nil {
		return names(v.machines)
	}
	return each(v.sides, func(side []machine) string { return fmt.Sprint(names(side)) })
}

func (n *node) machine() machine {
	return machine{name: n.name, netName: n.name, dir: n.dir, programs: []*process.Program{&n.Program}, node: n}
}

func (j *job) hostMachine(h *host) machine {
	m := machine{name: h.name, netName: h.netName, dir: h.spool, job: j, host: h}
	if len(j.drill.jobs) > 1 {
		m.name = h.netName
	}
	m.programs = append(each(h.workers, func(w *worker) *process.Program { return &w.Program }), &h.agent)
	return m
}

func (j *job) chipMachine(chip string) machine {
	var t scenario.Target
	_ = t.UnmarshalText([]byte(chip)) // The drill made the name up.
	h := j.hosts[t.First]
	m := j.hostMachine(h)
	m.name, m.chip = m.name+chip[len(h.name):], chip
	m.programs = []*process.Program{&h.workers[min(t.Chip, len(h.workers)-1)].Program}
	return m
}

func (d *drill) allMachines() []machine {
	all := each(d.cluster.nodes, (*node).machine)
	for _, j := range d.jobs {
		all = append(all, each(j.hosts, j.hostMachine)...)
	}
	return all
}

// resolveTargets resolves the event's target, or the sides of a partition. Specific targets are resolved
// first, then random ones, then "others"; a machine stays on the side that it got first.
func (e *event) resolveTargets() (v victims, err error) {
	if e.Kind != "partition" {
		v.machines, err = e.resolve(e.Target, nil)
		return v, err
	}
	if e.Sides[0][0].Class == scenario.Link {
		v.sides = slices.Collect(slices.Chunk(e.drill.allMachines(), 1))
		return v, nil
	}
	v.sides = make([][]machine, len(e.Sides))
	taken := map[string]bool{}
	vague := func(t scenario.Target) bool { return t.Pick == "any" || t.Pick == "follower" }
	for _, now := range []func(scenario.Target) bool{
		func(t scenario.Target) bool { return !vague(t) && t.Class != scenario.Others },
		vague,
		func(t scenario.Target) bool { return t.Class == scenario.Others },
	} {
		for i, side := range e.Sides {
			for _, t := range side {
				if !now(t) {
					continue
				}
				machines, err := e.resolve(t, taken)
				if err != nil {
					return v, err
				}
				for _, m := range machines {
					if !taken[m.netName] {
						taken[m.netName], v.sides[i] = true, append(v.sides[i], m)
					}
				}
			}
		}
	}
	if v.sides = slices.DeleteFunc(v.sides, func(side []machine) bool { return side == nil }); len(v.sides) < 2 {
		return v, errors.New("everyone is on one side; each node is both a service and a ledger node")
	}
	return v, nil
}

// resolve returns the machines that t stands for. A random choice avoids those in taken.
func (e *event) resolve(t scenario.Target, taken map[string]bool) ([]machine, error) {
	var all []machine
	switch t.Class {
	case scenario.NoTarget:
		return nil, nil
	case scenario.Link, scenario.Others:
		return e.drill.allMachines(), nil
	case scenario.Culprit:
		return e.culprit()
	case scenario.Auditor:
		if chip := e.auditor(); chip != "" {
			return []machine{e.job().chipMachine(chip)}, nil
		}
		return nil, errors.New("nobody has replayed disputed work")
	case scenario.Node:
		return e.nodes(t, taken)
	}
	for _, j := range e.jobs {
		hosts := j.activeHosts()
		if t.Pick == "" && t.ExistsIn(j.Run) {
			hosts = j.hosts[t.First : t.Last+1]
		} else if t.Pick == "" {
			continue
		}
		for _, h := range hosts {
			if t.Class == scenario.Host {
				all = append(all, j.hostMachine(h))
				continue
			}
			for chip := range j.WorkersPerHost {
				if t.Pick != "" || chip == t.Chip {
					all = append(all, j.chipMachine(scenario.ChipName(h.number, chip)))
				}
			}
		}
	}
	if t.Pick == "any" {
		all = e.drawOne(all, func(m machine) bool { return taken[m.netName] || m.programs[0].IsDown() || m.job.isOver() })
	}
	return all, nil
}

// drawOne picks a machine at random, avoiding the unfit ones unless there are no others.
func (e *event) drawOne(all []machine, unfit func(machine) bool) []machine {
	if fit := slices.DeleteFunc(slices.Clone(all), unfit); len(fit) > 0 {
		all = fit
	}
	return []machine{all[e.rng.IntN(len(all))]}
}

func (e *event) nodes(t scenario.Target, taken map[string]bool) ([]machine, error) {
	c := e.drill.cluster
	all, out := each(c.nodes, (*node).machine), c.out(false)
	leader, sure := c.lastLeader()
	switch t.Pick {
	case "":
		return all[t.First : t.First+1], nil
	case "all":
		return all, nil
	case "leader":
		if !sure {
			return nil, errNoLeader
		}
		return []machine{leader.machine()}, nil
	case "follower":
		if leader == nil {
			return nil, errNoLeader
		}
		if all = slices.DeleteFunc(all, func(m machine) bool { return m.node == leader }); len(all) == 0 {
			return nil, errors.New("a single node has no follower")
		}
	}
	return e.drawOne(all, func(m machine) bool { return taken[m.netName] || out[m.node] }), nil
}

// job returns the run whose culprit or auditor the event targets.
func (e *event) job() *job {
	i := slices.IndexFunc(e.jobs, func(j *job) bool { return j.culprit(e.Of, "") != "" })
	return cmp.Or(e.moment.job, e.jobs[max(i, 0)])
}

// culprit is the chip that the corruption struck, or else the first that it will strike.
func (e *event) culprit() ([]machine, error) {
	j := e.job()
	chip := cmp.Or(e.moment.culprit, j.culprit(e.Of, ""))
	for _, c := range j.plan {
		if e.Of == "" || c.Of == e.Of {
			chip = cmp.Or(chip, c.Chips[0])
		}
	}
	if chip == "" {
		return nil, fmt.Errorf("run %s has no corruption", j.ID)
	}
	return []machine{j.chipMachine(chip)}, nil
}

// auditor returns the witness that triggered the event, or else the job's latest, or "".
func (e *event) auditor() string {
	j := e.job()
	return cmp.Or(e.moment.auditor, locked(j, func() string { return j.auditor }))
}

// disabled lists the nodes that the event keeps from serving.
func (e *event) disabled(v victims) []*node {
	nodesOf := func(machines []machine) []*node {
		return slices.DeleteFunc(each(machines, func(m machine) *node { return m.node }), func(n *node) bool { return n == nil })
	}
	switch e.Kind {
	case "partition":
		sides := each(v.sides, nodesOf)
		slices.SortStableFunc(sides, func(a, b []*node) int { return len(b) - len(a) })
		return slices.Concat(sides[1:]...)
	case "crash", "stall", "power_loss", "disk_loss", "disk_old", "disk_full", "disk_slow", "disk_rot":
		return nodesOf(v.machines)
	}
	return nil
}
