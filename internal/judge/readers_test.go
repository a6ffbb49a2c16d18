package judge

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"
)

// A node's readers share a lock, and the first that needs a Doubt writes them all. So no other may read one, or copy a
// Checkpoint, before it has called refreshDoubts. The race detector is the judge of this test.
func TestNoReaderTouchesADoubtThatAnotherIsWorkingOut(t *testing.T) {
	j := New("run", nil)
	j.WorkOutDoubtsLazily()
	j.Heed(func(ChipID, time.Time) string { return "another run" })
	for _, e := range screenedLedger(rand.New(rand.NewPCG(1, 1)), 20) {
		j.Apply(e)
	}
	j.Reconsider(idsIn(launchOn(1, []string{"h0w0", "h0w1", "h1w1"})))
	newest := j.Doubtful().Newest
	if newest.Doubt.Reason == "" {
		t.Fatal("nothing is in doubt")
	}
	known := map[reflect.Type]reflect.Value{}
	for _, each := range []any{newest, newest.Path, newest.Grade, j.Doubtful(), Tolerance{}, ChipID{}, 1} {
		known[reflect.TypeOf(each)] = reflect.ValueOf(each)
	}
	writers := []string{"Batch", "ForgetPostponed", "Propose", "ReconsiderSuspects", "ReconsiderUnheardStarts", "Repair", "Tick", "WorkOutDoubtsLazily"}
	for method, read := range reflect.ValueOf(j).Methods() {
		var args []reflect.Value
		wanted := read.Type().NumIn()
		if read.Type().IsVariadic() {
			wanted--
		}
		for i := range wanted {
			if arg, ok := known[read.Type().In(i)]; ok {
				args = append(args, arg)
			}
		}
		if len(args) < wanted || slices.Contains(writers, method.Name) {
			continue
		}
		t.Run(method.Name, func(t *testing.T) {
			j.updateDoubts(point{})
			var both sync.WaitGroup
			both.Go(func() { j.refreshDoubts() })
			both.Go(func() {
				for _, answer := range read.Call(args) {
					if answer.Kind() == reflect.Func && answer.Type().CanSeq() {
						_ = slices.Collect(answer.Seq())
					}
				}
			})
			both.Wait()
		})
	}
}
