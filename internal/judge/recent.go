package judge

// recent is a map of bounded size that forgets the key that was added first.
type recent[K comparable, V any] struct {
	limit  int
	values map[K]V
	order  []K
}

func newRecent[K comparable, V any](limit int) *recent[K, V] {
	return &recent[K, V]{limit: limit, values: map[K]V{}}
}

func (r *recent[K, V]) get(key K) (V, bool) {
	value, ok := r.values[key]
	return value, ok
}

// put returns the key that it had to forget, if any.
func (r *recent[K, V]) put(key K, value V) (forgotten K, full bool) {
	if _, ok := r.values[key]; !ok {
		r.order = append(r.order, key)
	}
	r.values[key] = value
	if len(r.order) <= r.limit {
		return forgotten, false
	}
	forgotten, r.order = r.order[0], r.order[1:]
	delete(r.values, forgotten)
	return forgotten, true
}
