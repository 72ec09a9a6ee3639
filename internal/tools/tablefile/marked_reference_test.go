package tablefile

import "testing"

// The expected spellings are those that release 0.3.0 paid under.
func TestMarkedReferenceKeepsItsIdentity(t *testing.T) {
	for _, reference := range []string{"15-Mar", "Feb-27", "08/01/2027", "14/15/2027", "09.01.2027 14:30", "#NAME?", "None", "123456789012345000", "MÃ¼ller"} {
		if actual := ParseReference("'" + reference); actual != reference {
			t.Errorf("the cell '%s pays under %q, expected no apostrophe", reference, actual)
		}
	}
	for _, reference := range []string{"'INV-1", "'2027/01/05", "'10.2.27", "'feb-27", "'Feb-27 14:30", "'1.5E+17", "'123456789012345678", "'M√ºller", "'Müller"} {
		if actual := ParseReference(reference); actual != reference {
			t.Errorf("the cell %s pays under %q, expected the apostrophe", reference, actual)
		}
	}
}
