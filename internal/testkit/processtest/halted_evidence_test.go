package processtest

import (
	"strings"
	"testing"
)

func TestEmptyEvidenceListOfAHaltedNodeIsShownAsPartial(t *testing.T) {
	c := startConsortium(t)
	c.stopNodes("v002", "v003")
	url := c.Nodes[0].GetAPIURL()
	output := c.runOnline(0, "evidence list --endpoint %s", url)
	if expectText(t, output, "Note: the list of evidence may be incomplete", "partial list"); strings.Contains(output, "No evidence") {
		t.Errorf("the output denies evidence: %s", output)
	}
	expectText(t, c.runOnline(1, "evidence list --json --endpoint %s", url), "may be incomplete")
}
