package ledgermodel

import "slices"

// bucketsPerPeriod bounds the records that one debit limit keeps.
const bucketsPerPeriod = 32

type limitKey struct {
	Key
	asset string
}

type debitLimit struct {
	amount, periodMs uint64
	// blockCharge is what the key has debited in the current block.
	blockCharge uint64
	records     []charge
}

type charge struct{ time, amount uint64 }

// SetDebitLimit caps what key debits of asset in any periodMs, and keeps its usage.
func (c *Chain) SetDebitLimit(key Key, asset string, amount, periodMs uint64) {
	limit := c.limits[limitKey{key, asset}]
	if limit == nil {
		limit = new(debitLimit)
		c.limits[limitKey{key, asset}] = limit
	}
	limit.amount, limit.periodMs = amount, periodMs
}

// RotateKey revokes previous and adds next in one action.
func (c *Chain) RotateKey(previous, next Key) {
	c.revokedKeys[previous] = true
	for key, limit := range c.limits {
		if key.Key == previous {
			c.limits[limitKey{next, key.asset}] = &debitLimit{limit.amount, limit.periodMs, limit.blockCharge, slices.Clone(limit.records)}
		}
	}
}

// listSigners returns the valid keys that authorize the row at index.
func (c *Chain) listSigners(signed *instruction, index int) []Key {
	keys := []Key{signed.rows[index].Signer}
	if signed.trade != nil {
		firm := c.Accounts[signed.rows[index].Debit].Firm
		keys = slices.DeleteFunc(slices.Clone(signed.trade.approvals), func(key Key) bool { return key.Firm != firm })
	}
	return slices.DeleteFunc(keys, func(key Key) bool { return c.revokedKeys[key] })
}

// findUnauthorizedRow returns the index of the first row without a valid key, or -1.
func (c *Chain) findUnauthorizedRow(signed *instruction) int {
	for index := range signed.rows {
		if len(c.listSigners(signed, index)) == 0 {
			return index
		}
	}
	return -1
}

// listLimits returns the limits that the row at index is charged to.
func (c *Chain) listLimits(signed *instruction, index int) (limits []*debitLimit) {
	if len(c.limits) == 0 {
		return nil
	}
	for _, key := range c.listSigners(signed, index) {
		if limit := c.limits[limitKey{key, signed.rows[index].Asset}]; limit != nil {
			limits = append(limits, limit)
		}
	}
	return limits
}

func (c *Chain) exceedsDebitLimit(next *instruction, rowIndex int) bool {
	return slices.ContainsFunc(c.listLimits(next, rowIndex), func(limit *debitLimit) bool {
		usage := limit.blockCharge
		for _, record := range limit.records {
			if record.time+limit.periodMs > c.parentTime {
				usage += record.amount
			}
		}
		for index, row := range next.rows[:rowIndex+1] {
			if slices.Contains(c.listLimits(next, index), limit) {
				usage += row.Amount
			}
		}
		return usage > limit.amount
	})
}

func (c *Chain) chargeDebitLimits(settled *instruction) {
	for index, row := range settled.rows {
		for _, limit := range c.listLimits(settled, index) {
			limit.blockCharge += row.Amount
		}
	}
}

// recordCharges turns the charges of the block into records of its time.
func (c *Chain) recordCharges() {
	for _, limit := range c.limits {
		if limit.blockCharge == 0 {
			continue
		}
		bucketMs, last := (limit.periodMs+bucketsPerPeriod-1)/bucketsPerPeriod, len(limit.records)-1
		if last >= 0 && limit.records[last].time/bucketMs == c.blockTime/bucketMs {
			limit.records[last] = charge{c.blockTime, limit.records[last].amount + limit.blockCharge}
		} else {
			limit.records = append(limit.records, charge{c.blockTime, limit.blockCharge})
		}
		limit.blockCharge = 0
	}
}
