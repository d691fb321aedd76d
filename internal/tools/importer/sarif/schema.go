package sarif

import (
	"math/big"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// The types below are the parts of SARIF 2.1.0 that decide what a result says.
// An array index is a pointer because both its absence and -1 mean "none".

type versioned struct {
	Version string `json:"version"`
}

type report struct {
	versioned
	Runs runList `json:"runs"`
}

type run struct {
	Tool struct {
		Driver     component   `json:"driver"`
		Extensions []component `json:"extensions"`
	} `json:"tool"`
	AutomationDetails struct {
		GUID string `json:"guid"`
	} `json:"automationDetails"`
	Properties  map[string]any `json:"properties"`
	Invocations []struct {
		ExecutionSuccessful any            `json:"executionSuccessful"`
		StartTimeUTC        any            `json:"startTimeUtc"`
		EndTimeUTC          any            `json:"endTimeUtc"`
		Overrides           jsontext.Value `json:"ruleConfigurationOverrides"`
	} `json:"invocations"`
	OriginalURIBaseIDs       map[string]artifactLocation `json:"originalUriBaseIds"`
	VersionControlProvenance []struct {
		RepositoryURI string            `json:"repositoryUri"`
		MappedTo      *artifactLocation `json:"mappedTo"`
	} `json:"versionControlProvenance"`
	ExternalPropertyFileReferences struct {
		Results []struct{} `json:"results"`
	} `json:"externalPropertyFileReferences"`
	Addresses        []address         `json:"addresses"`
	Artifacts        []artifact        `json:"artifacts"`
	LogicalLocations []logicalLocation `json:"logicalLocations"`
	WebRequests      []webRequest      `json:"webRequests"`
	Results          resultList        `json:"results"`

	report []byte                 // in which the results lie
	levels map[overriddenRule]any // built on first use
}

type component struct {
	Name                 string                   `json:"name"`
	GUID                 string                   `json:"guid"`
	Rules                []rule                   `json:"rules"`
	GlobalMessageStrings map[string]messageString `json:"globalMessageStrings"`

	rulesByID map[string]*rule // built on first use
}

type rule struct {
	ID                   string                   `json:"id"`
	GUID                 string                   `json:"guid"`
	Name                 string                   `json:"name"`
	ShortDescription     messageString            `json:"shortDescription"`
	FullDescription      messageString            `json:"fullDescription"`
	Properties           map[string]any           `json:"properties"`
	MessageStrings       map[string]messageString `json:"messageStrings"`
	DefaultConfiguration any                      `json:"defaultConfiguration"`
	Help                 messageString            `json:"help"`
	Relationships        []struct {
		Target struct {
			ID any `json:"id"`
		} `json:"target"`
	} `json:"relationships"`

	err error // why it could not be read
}

type messageString struct {
	Text string `json:"text"`
}

type result struct {
	RuleID        string               `json:"ruleId"`
	RuleIndex     *int                 `json:"ruleIndex"`
	Rule          ruleReference        `json:"rule"`
	Kind          string               `json:"kind"`
	Level         any                  `json:"level"`
	Properties    optional[rated]      `json:"properties"`
	Provenance    optional[provenance] `json:"provenance"`
	BaselineState string               `json:"baselineState"`
	Suppressions  []struct {
		Status string `json:"status"`
	} `json:"suppressions"`
	Message             message          `json:"message"`
	Locations           []location       `json:"locations"`
	RelatedLocations    []location       `json:"relatedLocations"`
	AnalysisTarget      artifactLocation `json:"analysisTarget"`
	WebRequest          webRequest       `json:"webRequest"`
	Fingerprints        fingerprints     `json:"fingerprints"`
	PartialFingerprints fingerprints     `json:"partialFingerprints"`
}

// fingerprints are an object's members.
type fingerprints []namedText

type namedText struct{ name, text string }

// UnmarshalJSONFrom keeps the members that are text.
func (f *fingerprints) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '{' {
		return json.UnmarshalDecode(decoder, new(struct{})) // which takes only a null
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != '}' {
		var member namedText
		if err = json.UnmarshalDecode(decoder, &member.name); err != nil {
			return err
		}
		if decoder.PeekKind() == '"' {
			err = json.UnmarshalDecode(decoder, &member.text)
			*f = append(*f, member)
		} else {
			err = decoder.SkipValue()
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

type webRequest struct {
	Index  *int   `json:"index"`
	Method string `json:"method"`
	Target string `json:"target"`
}

// A reference names a rule or a tool component.
type reference struct {
	Index *int   `json:"index"`
	GUID  string `json:"guid"`
}

type ruleReference struct {
	reference
	ID            string    `json:"id"`
	ToolComponent reference `json:"toolComponent"`
}

type message struct {
	Text      string     `json:"text"`
	Markdown  string     `json:"markdown"`
	ID        string     `json:"id"`
	Arguments []argument `json:"arguments"`
}

type location struct {
	PhysicalLocation struct {
		ArtifactLocation artifactLocation `json:"artifactLocation"`
		Region           region           `json:"region"`
		ContextRegion    region           `json:"contextRegion"`
		Address          *address         `json:"address"`
	} `json:"physicalLocation"`
	LogicalLocations []logicalLocation `json:"logicalLocations"`
}

// An address has no upper limit, and a kernel's do not fit an int64.
type address struct {
	Index            *int     `json:"index"`
	AbsoluteAddress  *big.Int `json:"absoluteAddress"`
	RelativeAddress  *big.Int `json:"relativeAddress"`
	ParentIndex      *int     `json:"parentIndex"`
	OffsetFromParent *big.Int `json:"offsetFromParent"`
}

type artifactLocation struct {
	URI       string `json:"uri"`
	URIBaseID string `json:"uriBaseId"`
	Index     *int   `json:"index"`
}

type artifact struct {
	Location    artifactLocation  `json:"location"`
	ParentIndex *int              `json:"parentIndex"`
	Offset      *int              `json:"offset"`
	Length      int               `json:"length"`
	Hashes      map[string]string `json:"hashes"`

	err error // why it could not be read
}

type region struct {
	StartLine   int           `json:"startLine"`
	StartColumn int           `json:"startColumn"`
	CharOffset  *int          `json:"charOffset"`
	ByteOffset  *int          `json:"byteOffset"`
	EndLine     int           `json:"endLine"`
	EndColumn   int           `json:"endColumn"`
	CharLength  int           `json:"charLength"`
	ByteLength  int           `json:"byteLength"`
	Snippet     messageString `json:"snippet"`
}

type logicalLocation struct {
	Name               string `json:"name"`
	FullyQualifiedName string `json:"fullyQualifiedName"`
	DecoratedName      string `json:"decoratedName"`
	Index              *int   `json:"index"`
	ParentIndex        *int   `json:"parentIndex"`
}

// given reports whether an index or offset is present and not the "none" value.
func given(index *int) bool { return index != nil && *index >= 0 }
