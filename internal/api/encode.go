package api

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/client"
)

// appendClaim spells a claim exactly as writeJSON does. It runs for every publish, on a node whose caches
// have gone cold since the last, where reflection costs several times as much.
func appendClaim(b []byte, c *client.Claim) []byte {
	o := object(append(b, '{'))
	o.text("id", c.ID)
	o.text("status", string(c.Status))
	o.text("kind", string(c.Kind))
	o.text("agent", c.Agent)
	o.time("at", c.At)
	if !c.AcceptedAt.IsZero() {
		o.time("accepted_at", c.AcceptedAt)
	}
	o.texts("parents", c.Parents)
	if len(c.Missing) > 0 {
		o.texts("missing", c.Missing)
	}
	o.textIfAny("source", c.Source)
	o.textIfAny("asserted_by", c.AssertedBy)
	if !c.ObservedAt.IsZero() {
		o.time("observed_at", c.ObservedAt)
	}
	o.texts("derived_from", c.DerivedFrom)
	o.text("subject", c.Subject)
	o.textIfAny("same_as", c.SameAs)
	o.text("verdict", c.Verdict)
	o.text("body", c.Body)
	o = append(o.name("evidence"), '[')
	for _, e := range c.Evidence {
		o = append(o.next(), '{')
		o.textIfAny("uri", e.URI)
		o.textIfAny("sha256", e.SHA256)
		o = append(o, '}')
	}
	o = append(o, ']')
	if c.Confidence != nil {
		o = strconv.AppendFloat(o.name("confidence"), *c.Confidence, 'f', -1, 64)
	}
	if len(c.Drop) > 0 {
		o.texts("drop", c.Drop)
	}
	o.textIfAny("run", c.Run)
	o.textIfAny("report", c.Report)
	o.textIfAny("key", c.Key)
	o.textIfAny("line", c.Line)
	o.textIfAny("method", c.Method)
	o.flag("copy", c.Copy)
	if !c.BuiltAt.IsZero() {
		o.time("built_at", c.BuiltAt)
	}
	if !c.AfterResolve.IsZero() {
		o.time("after_resolve", c.AfterResolve)
	}
	if len(c.About) > 0 {
		o.texts("about", c.About)
	}
	o.flag("retracted", c.Retracted)
	o.textIfAny("withdrawn_by", string(c.WithdrawnBy))
	o.flag("withheld", c.Withheld)
	o.numberIfAny("copies", c.Copies)
	o.numberIfAny("hops", c.Hops)
	o.flag("revoked", c.Revoked)
	if c.Count != nil {
		o = strconv.AppendInt(o.name("count"), int64(*c.Count), 10)
	}
	o.textIfAny("finding", c.Finding)
	if c.Stands != nil {
		o = strconv.AppendBool(o.name("stands"), *c.Stands)
	}
	o.textIfAny("reason", string(c.Reason))
	o.textIfAny("why", c.Why)
	return append(o, '}')
}

// object is JSON that ends inside an object or a list.
type object []byte

// next returns o ready for another member or item.
func (o object) next() object {
	if last := o[len(o)-1]; last != '{' && last != '[' {
		return append(o, ',')
	}
	return o
}

func (o object) name(name string) object {
	return append(append(append(o.next(), '"'), name...), '"', ':')
}

func (o object) quote(text string) object {
	quoted, _ := jsontext.AppendQuote(o, text) // a claim's text is UTF-8
	return quoted
}

func (o *object) text(name, text string) { *o = o.name(name).quote(text) }

func (o *object) textIfAny(name, text string) {
	if text != "" {
		o.text(name, text)
	}
}

func (o *object) texts(name string, texts []string) {
	*o = append(o.name(name), '[')
	for _, text := range texts {
		*o = o.next().quote(text)
	}
	*o = append(*o, ']')
}

func (o *object) time(name string, t time.Time) {
	*o = append(t.AppendFormat(append(o.name(name), '"'), time.RFC3339Nano), '"')
}

func (o *object) flag(name string, set bool) {
	if set {
		*o = append(o.name(name), "true"...)
	}
}

func (o *object) numberIfAny(name string, n int) {
	if n != 0 {
		*o = strconv.AppendInt(o.name(name), int64(n), 10)
	}
}
