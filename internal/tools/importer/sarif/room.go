package sarif

import (
	"errors"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

var (
	errDense     = errors.New("it has so many nearly empty entries that it would take over six times its size in memory; split it into smaller ones")
	errRepeating = errors.New("the results repeat so much of the report's text that they have over 16 times its size; split it into smaller reports")
)

// room is how many more bytes a report may become. Three bytes of JSON can name a value of hundreds, and an index a text of any length.
type room int

func (r *room) take(bytes int) bool {
	*r -= room(bytes)
	return *r >= 0
}

// roomForText is what the results of a report of some size have for their messages and places.
func roomForText(size int) room { return room(64<<20 + 16*size) }

var (
	// perValue stands for a map's entry, or the like.
	perValue  = 16
	perResult = int(reflect.TypeFor[Result]().Size() + reflect.TypeFor[identity]().Size())
)

// within returns options that refuse JSON of some size once it has been decoded into too much.
func within(size int) json.Options {
	left := room(16<<20 + 6*size)
	charge := json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, into any) error {
		bytes := perValue
		if _, isResult := into.(*extent); isResult {
			bytes = perResult
		} else if around, _ := decoder.StackIndex(decoder.StackDepth()); around == '[' { // any other lies in what is around it
			bytes += int(reflect.TypeOf(into).Elem().Size())
		}
		if !left.take(bytes) {
			return errDense
		}
		return errors.ErrUnsupported // which has it decoded as usual
	})
	return json.JoinOptions(lenient, json.WithUnmarshalers(json.JoinUnmarshalers(charge, wholeNumbers)))
}
