package ledger

import "errors"

// ErrGone is the error of a position that this history does not pass through, or that a drop has overtaken.
var ErrGone = errors.New("from a history that this store no longer has")
