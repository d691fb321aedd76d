package sarif

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// lenient takes what tools write and other readers accept: a name given twice, a
// name in another letter case, and half of a surrogate pair where a snippet was cut.
var lenient = json.JoinOptions(jsontext.AllowDuplicateNames(true), json.MatchCaseInsensitiveNames(true), jsontext.AllowInvalidUTF8(true),
	json.WithUnmarshalers(wholeNumbers))

var wholeNumbers = json.UnmarshalFromFunc(wholeNumber)

var errNotWhole = errors.New("not a whole number")

// wholeNumber takes 50 as 50.0, 5e1 and "50" too.
func wholeNumber(decoder *jsontext.Decoder, n *int) error {
	value, err := decoder.ReadValue()
	if err != nil || value.Kind() == 'n' {
		return err
	}
	number, err := strconv.ParseFloat(strings.Trim(string(value), `"`), 64)
	if err != nil || number != math.Trunc(number) || math.Abs(number) > 1<<53 {
		return errNotWhole
	}
	*n = int(number)
	return nil
}

// decodeAlone decodes one result, rule or artifact, so that a fault in it spoils no other.
func decodeAlone(what string, value []byte, into any, options json.Options) error {
	err := json.Unmarshal(value, into, options)
	if errors.Is(err, errDense) {
		return fmt.Errorf("%s: %w", what, errDense)
	}
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		return fmt.Errorf("SARIF does not allow the value at %q in %s", mismatch.JSONPointer, what)
	}
	return err
}

// decodeShared is decodeAlone for what results share. fault is for those that use it, and err for the whole report.
func decodeShared(what string, decoder *jsontext.Decoder, into any) (value []byte, fault, err error) {
	if value, err = decoder.ReadValue(); err != nil {
		return nil, nil, err
	}
	unmarshalers, _ := json.GetOption(decoder.Options(), json.WithUnmarshalers)
	if fault = decodeAlone(what, value, into, json.JoinOptions(lenient, json.WithUnmarshalers(unmarshalers))); errors.Is(fault, errDense) {
		return nil, nil, errDense
	}
	return value, fault, nil
}

// UnmarshalJSONFrom keeps a fault for the results that use the rule, and the names by which they find it.
func (r *rule) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	type members rule
	value, fault, err := decodeShared("its rule", decoder, (*members)(r))
	if r.err = fault; fault != nil {
		var names struct{ ID, GUID string }
		_ = json.Unmarshal(value, &names, lenient) // a rule with no id can still be found by its index
		r.ID, r.GUID = names.ID, names.GUID
	}
	return err
}

// UnmarshalJSONFrom keeps a fault for the results that use the artifact.
func (a *artifact) UnmarshalJSONFrom(decoder *jsontext.Decoder) (err error) {
	type members artifact
	_, a.err, err = decodeShared("its artifact", decoder, (*members)(a))
	return err
}

var errRepeated = errors.New("is given twice, so a reader would lose one of the lists; join them")

// runList is a report's runs. It is nil if there is no list.
type runList []run

// UnmarshalJSONFrom refuses a second list.
func (l *runList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if *l != nil {
		return errRepeated
	}
	return json.UnmarshalDecode(decoder, (*[]run)(l))
}

// resultList says where in the report each of a run's results lies. They are decoded one at a time,
// since a decoded result takes several times the room of its text. It is nil if there is no list.
type resultList []extent

type extent struct{ start, end int64 }

// UnmarshalJSONFrom notes where a value lies.
func (e *extent) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	e.start, e.end = decoder.InputOffset()-int64(len(value)), decoder.InputOffset()
	return err
}

// UnmarshalJSONFrom refuses a second list.
func (l *resultList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if *l != nil {
		return errRepeated
	}
	return json.UnmarshalDecode(decoder, (*[]extent)(l))
}

func (r *run) result(i int) (*result, error) {
	var res *result
	const alwaysFits = 32 << 10
	value, options := r.report[r.Results[i].start:r.Results[i].end], lenient
	if len(value) > alwaysFits {
		options = within(len(value))
	}
	if err := decodeAlone("the result", value, &res, options); err != nil {
		return nil, err
	}
	if res == nil {
		return nil, errors.New("the result is null")
	}
	return res, nil
}

// An argument of a message should be text, but tools also give numbers.
type argument string

// UnmarshalJSON takes any other value as it is written.
func (a *argument) UnmarshalJSON(value []byte) error {
	*a = argument(value)
	if jsontext.Value(value).Kind() == '"' {
		return json.Unmarshal(value, (*string)(a), lenient)
	}
	return nil
}
