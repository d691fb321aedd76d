package sarif

import (
	"cmp"
	"fmt"
	"strings"
)

// A resolvedRule is what a run knows of the rule behind one result.
type resolvedRule struct {
	id         string     // may be empty, or longer than the descriptor's
	descriptor *rule      // nil if the report does not describe the rule
	component  *component // never nil
}

// description is "" if the report has none.
func (r resolvedRule) description() string {
	if r.descriptor == nil {
		return ""
	}
	return cmp.Or(r.descriptor.ShortDescription.Text, r.descriptor.FullDescription.Text, r.descriptor.Name)
}

// ruleOf looks a result's rule up by index, else by GUID (SARIF §3.52.3). Many
// tools give only an id, so that is tried last.
func (r *run) ruleOf(res *result) (resolvedRule, error) {
	owner, err := r.component(res.Rule.ToolComponent)
	if err != nil {
		return resolvedRule{}, err
	}
	found := resolvedRule{id: cmp.Or(res.RuleID, res.Rule.ID), component: owner}
	index := res.Rule.Index
	if !given(index) {
		index = res.RuleIndex
	}
	switch {
	case given(index) && *index < len(owner.Rules):
		found.descriptor = &owner.Rules[*index]
	case given(index) && found.id == "":
		return resolvedRule{}, fmt.Errorf("rule index %d is out of range: %s has %d rules", *index, owner.Name, len(owner.Rules))
	case res.Rule.GUID != "":
		found.descriptor = owner.ruleByGUID(res.Rule.GUID)
	}
	// An index that leads to another rule than the id names must not lend its messages.
	if found.id != "" && (found.descriptor == nil || !found.descriptor.covers(found.id)) {
		found.descriptor, found.component = r.ruleByID(owner, found.id)
	}
	if found.descriptor == nil {
		return found, nil
	}
	found.id = cmp.Or(found.id, found.descriptor.ID)
	return found, found.descriptor.err
}

// covers reports whether id is this rule's, perhaps with further components.
func (r *rule) covers(id string) bool {
	return id == r.ID || strings.HasPrefix(id, r.ID+"/")
}

// component looks up the driver or an extension (SARIF §3.54.2).
func (r *run) component(ref reference) (*component, error) {
	extensions := r.Tool.Extensions
	if given(ref.Index) {
		if *ref.Index >= len(extensions) {
			return nil, fmt.Errorf("tool component index %d is out of range: the tool has %d extensions", *ref.Index, len(extensions))
		}
		return &extensions[*ref.Index], nil
	}
	if ref.GUID == "" || strings.EqualFold(ref.GUID, r.Tool.Driver.GUID) {
		return &r.Tool.Driver, nil
	}
	for i := range extensions {
		if strings.EqualFold(ref.GUID, extensions[i].GUID) {
			return &extensions[i], nil
		}
	}
	return nil, fmt.Errorf("no tool component has the GUID %q", ref.GUID)
}

// ruleByID searches owner, then the extensions. Without a match it returns owner.
func (r *run) ruleByID(owner *component, id string) (*rule, *component) {
	if found := owner.ruleByID(id); found != nil {
		return found, owner
	}
	for i := range r.Tool.Extensions {
		if found := r.Tool.Extensions[i].ruleByID(id); found != nil {
			return found, &r.Tool.Extensions[i]
		}
	}
	return nil, owner
}

// ruleByID also finds "A1" for "A1/md5": an id may add one component.
func (c *component) ruleByID(id string) *rule {
	if c.rulesByID == nil {
		c.rulesByID = make(map[string]*rule, len(c.Rules))
		for i := len(c.Rules) - 1; i >= 0; i-- { // so that the first of equal ids wins
			c.rulesByID[c.Rules[i].ID] = &c.Rules[i]
		}
	}
	if slash := strings.LastIndexByte(id, '/'); slash >= 0 {
		return cmp.Or(c.rulesByID[id], c.rulesByID[id[:slash]])
	}
	return c.rulesByID[id]
}

func (c *component) ruleByGUID(guid string) *rule {
	for i := range c.Rules {
		if strings.EqualFold(guid, c.Rules[i].GUID) {
			return &c.Rules[i]
		}
	}
	return nil
}
