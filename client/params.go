package client

import (
	"strconv"
	"time"
)

// params is a query string that leaves out zero values.
type params map[string][]string

func (p params) text(name, value string) params {
	if value != "" {
		p[name] = []string{value}
	}
	return p
}

func (p params) number(name string, value int) params {
	if value == 0 {
		return p
	}
	return p.text(name, strconv.Itoa(value))
}

func (p params) flag(name string, value bool) params {
	if !value {
		return p
	}
	return p.text(name, "true")
}

func (p params) time(name string, value time.Time) params {
	if value.IsZero() {
		return p
	}
	return p.text(name, value.UTC().Format(time.RFC3339Nano))
}
