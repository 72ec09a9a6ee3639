package types

import "testing"

func TestWitnessRuleNeedsTwoFirmsWithMoreThanAThird(t *testing.T) {
	validators := &ValidatorSet{totalPower: 99, validators: []Validator{
		{Firm: "large", Power: 20}, {Firm: "large", Power: 20}, {Firm: "medium", Power: 32},
		{Firm: "asking", Power: 25}, {Firm: "small1", Power: 1}, {Firm: "small2", Power: 1},
	}, powerByFirm: map[string]Power{}}
	for _, validator := range validators.validators {
		validators.powerByFirm[validator.Firm] += validator.Power
	}
	for name, test := range map[string]struct {
		firms, convictedFirms []string
		minFirmCount          int
		isMet                 bool
	}{
		"two small firms":           {firms: []string{"small1", "small2"}},
		"exactly a third":           {firms: []string{"medium", "small1"}},
		"more than a third":         {firms: []string{"medium", "small1", "small2"}, isMet: true},
		"one firm twice":            {firms: []string{"large", "large", ""}},
		"power of all validators":   {firms: []string{"large", "small1"}, isMet: true},
		"below minFirmCount":        {firms: []string{"large", "medium"}, minFirmCount: 3},
		"convicted power":           {firms: []string{"large", "medium", "small1"}, convictedFirms: []string{"large"}},
		"convicted second firm":     {firms: []string{"large", "small1"}, convictedFirms: []string{"small1"}},
		"conviction of a bystander": {firms: []string{"large", "small1"}, convictedFirms: []string{"medium"}, isMet: true},
	} {
		if isMet := NewWitnessRule(validators, test.convictedFirms).IsMetBy(test.firms, test.minFirmCount); isMet != test.isMet {
			t.Errorf("%s: IsMetBy(%q) is %t, expected %t", name, test.firms, isMet, test.isMet)
		}
	}
}
