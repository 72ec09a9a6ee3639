package integration_test

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

func TestInvalidKeyOfOneFirmBlocksOnlyTheReadsOfThatFirm(t *testing.T) {
	c := startCluster(t)
	config := c.loadFirmConfig()
	config.Keys = append(config.Keys, client.FirmKey{Firm: getFirmName(1), PrivateKey: config.Keys[0].PrivateKey})
	reader, err := client.New(config, client.Options{})
	c.requireSuccess(err)
	defer reader.Close()
	if account, err := reader.GetAccount(t.Context(), 0); err != nil || account.Balance != openingBalance {
		t.Errorf("account 0 has balance %d and error %v, expected %d", account.Balance, err, openingBalance)
	}
	if _, err := reader.GetConsortium(t.Context()); err != nil {
		t.Errorf("the consortium is not readable: %v", err)
	}
	if _, err := reader.GetAccount(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "is not a key of firm") {
		t.Errorf("account 1 has error %v, expected the refusal of the key", err)
	}
}
