.PHONY: build test lint generate

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run

generate:
	go tool -modfile=tools/buf/go.mod buf generate
