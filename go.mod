module github.com/zuvaro-exchange-union/zuvaro

go 1.26
