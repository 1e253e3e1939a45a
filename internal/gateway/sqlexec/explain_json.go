package sqlexec

import (
	"encoding/json"
	"strings"
)

// planNode is an operator in version 2 of MySQL's EXPLAIN FORMAT=JSON.
type planNode struct {
	Operation string      `json:"operation"`
	Inputs    []*planNode `json:"inputs,omitempty"`
}

// formatPlanAsJSON takes the lines of query.Plan.DescribePlan. Subqueries become further inputs of the root.
func formatPlanAsJSON(lines []string) string {
	var roots []*planNode
	// siblings has the list that receives a node of each depth.
	siblings := []*[]*planNode{&roots}
	for _, line := range lines {
		node := &planNode{Operation: strings.TrimLeft(line, " ")}
		depth := (len(line) - len(node.Operation)) / 2
		*siblings[depth] = append(*siblings[depth], node)
		siblings = append(siblings[:depth+1], &node.Inputs)
	}
	roots[0].Inputs = append(roots[0].Inputs, roots[1:]...)
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(roots[0]) // The tree has only strings.
	return strings.TrimSpace(text.String())
}
