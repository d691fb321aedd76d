package sarif

import "math/big"

// The types below are the parts of SARIF 2.1.0 that decide what a result says.
// An array index is a pointer because both its absence and -1 mean "none".

type report struct {
	Version string `json:"version"`
	Runs    *[]run `json:"runs"`
}

type run struct {
	Tool struct {
		Driver     component   `json:"driver"`
		Extensions []component `json:"extensions"`
	} `json:"tool"`
	Invocations []struct {
		ExecutionSuccessful *bool `json:"executionSuccessful"`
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
	Results          []result          `json:"results"`
}

type component struct {
	Name                 string                   `json:"name"`
	GUID                 string                   `json:"guid"`
	Rules                []rule                   `json:"rules"`
	GlobalMessageStrings map[string]messageString `json:"globalMessageStrings"`

	rulesByID map[string]*rule // built on first use
}

type rule struct {
	ID             string                   `json:"id"`
	GUID           string                   `json:"guid"`
	MessageStrings map[string]messageString `json:"messageStrings"`
}

type messageString struct {
	Text string `json:"text"`
}

type result struct {
	RuleID    string `json:"ruleId"`
	RuleIndex *int   `json:"ruleIndex"`
	Rule      struct {
		reference
		ID            string    `json:"id"`
		ToolComponent reference `json:"toolComponent"`
	} `json:"rule"`
	Kind          string `json:"kind"`
	BaselineState string `json:"baselineState"`
	Suppressions  []struct {
		Status string `json:"status"`
	} `json:"suppressions"`
	Message   message    `json:"message"`
	Locations []location `json:"locations"`
}

// A reference names a rule or a tool component.
type reference struct {
	Index *int   `json:"index"`
	GUID  string `json:"guid"`
}

type message struct {
	Text      string   `json:"text"`
	ID        string   `json:"id"`
	Arguments []string `json:"arguments"`
}

type location struct {
	PhysicalLocation struct {
		ArtifactLocation artifactLocation `json:"artifactLocation"`
		Region           region           `json:"region"`
		Address          address          `json:"address"`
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
	Hashes      map[string]string `json:"hashes"`
}

type region struct {
	StartLine   int  `json:"startLine"`
	StartColumn int  `json:"startColumn"`
	CharOffset  *int `json:"charOffset"`
	ByteOffset  *int `json:"byteOffset"`
}

type logicalLocation struct {
	Name               string `json:"name"`
	FullyQualifiedName string `json:"fullyQualifiedName"`
	Index              *int   `json:"index"`
}

// given reports whether an index or offset is present and not the "none" value.
func given(index *int) bool { return index != nil && *index >= 0 }
