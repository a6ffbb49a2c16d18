package judge

// Marks counts the run's halts, lifted or not, and its recorded disputes. It never falls, so a ledger with fewer than
// were once seen has lost some.
func (j *Judge) Marks() int {
	halts := len(j.halts.lifted)
	if j.halts.stands {
		halts++
	}
	return min(halts, maxLiftedHaltsListed) + j.checkpoints.disputes
}
