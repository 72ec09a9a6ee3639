package types_test

import (
	"fmt"
	"log"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Amounts are integers in an asset's minor unit. A text with more decimal places than the asset has is an error.
func ExampleAsset_ParseAmount() {
	usd, err := types.NewAsset("USD", 2)
	if err != nil {
		log.Fatal(err)
	}
	amount, err := usd.ParseAmount("12.5")
	fmt.Println(uint64(amount), usd.FormatAmount(amount), err)
	_, err = usd.ParseAmount("12.505")
	fmt.Println(err != nil)
	// Output:
	// 1250 12.50 <nil>
	// true
}
