package judge

// boundedMap is a map that holds at most limit keys, and evicts the one that was added first.
type boundedMap[K comparable, V any] struct {
	limit  int
	values map[K]V
	order  []K
}

func newBoundedMap[K comparable, V any](limit int) *boundedMap[K, V] {
	return &boundedMap[K, V]{limit: limit, values: map[K]V{}}
}

func (r *boundedMap[K, V]) get(key K) (V, bool) {
	value, ok := r.values[key]
	return value, ok
}

// put sets a key's value. If that evicts another key, it returns that key and true.
func (r *boundedMap[K, V]) put(key K, value V) (forgotten K, full bool) {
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
