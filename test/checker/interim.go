package checker

import "os"

// NewCounts turns on the rules for retractions, runs and own conclusions, until the product has them.
var NewCounts = os.Getenv("ECHOMEM_NEW_COUNTS") != ""
