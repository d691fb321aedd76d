package manifest

// Bookmark names all the claims that some node held at one moment. Its Series is random, and belongs to one opening of that
// node's store. Within a series At rises, and a later bookmark stands for the earlier ones too.
//
// Invariant: a store with a bookmark has flushed each of those claims, unless it has expired, and has lost nothing since.
type Bookmark struct {
	_          struct{} `cbor:",toarray"`
	Series, At uint64
}

// keepsBookmarks reports whether a start has found a store with all that it had. Any other gets them back from its peers.
func keepsBookmarks(r *Record, store Store, doubt error) bool {
	return doubt == nil && !r.Lost && !r.LeftOut && !store.LogDamaged
}
