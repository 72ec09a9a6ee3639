package integration_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

func TestOneFirmCannotRefuseAnActionWithTheReceiptOfItsEffect(t *testing.T) {
	c, post := startCluster(t), newPostGroup()
	rerun := readCase{"post", new(zuvarov1.CheckReferencesResponse), func(ctx context.Context, sender *client.Client) (string, error) {
		result, err := sender.ExecuteAction(ctx, getFirmName(0), "trade", post)
		return fmt.Sprint(result.Status, " ", result.Err), err
	}}
	_, err := rerun.read(t.Context(), c.newClient(0))
	c.requireSuccess(err)
	approved, err := c.newClient(1).ExecuteAction(t.Context(), getFirmName(1), "approval", &action.ApproveGroup{Group: post.GetID(0, "trade")})
	c.requireSuccess(err)

	key := c.loadFirmConfig().Keys[0]
	f := c.startLyingFirm(key, rerun)
	// The honest firms answer after the client has verified the receipt of the false position.
	for firm := 2; firm < firmCount; firm++ {
		f.config.Endpoints[firm].URL = c.startProxy(firm, key, rerun.getMethod(), func(http.ResponseWriter, *http.Request) bool {
			time.Sleep(3 * time.Second)
			return false
		}, nil)
	}
	actual, err := f.readWithLie(t.Context(), lie{falsify: func(message protoreflect.Message) {
		for _, used := range message.Interface().(*zuvarov1.CheckReferencesResponse).UsedReferences {
			used.Position = &zuvarov1.Position{Height: uint64(approved.Height), Index: approved.Index + 2}
		}
	}})
	if expected := client.StatusSettled + " <nil>"; err != nil || actual != expected {
		t.Errorf("the rerun gives %q and error %v, expected %q", actual, err, expected)
	}
}
