package layers_test

import (
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
)

// loadPublicPackages returns the type information of each package that an outside program can import.
func loadPublicPackages(t *testing.T) (packages []*types.Package) {
	t.Helper()
	paths := listPackages(t, "-f", `{{if and .GoFiles (ne .Name "main")}}{{.ImportPath}}{{end}}`, module+"...")
	paths = slices.DeleteFunc(paths, isInternal)
	exportPaths := map[string]string{}
	for _, line := range listPackages(t, append([]string{"-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}"}, paths...)...) {
		path, exportPath, _ := strings.Cut(line, "=")
		exportPaths[path] = exportPath
	}
	loader := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) { return os.Open(exportPaths[path]) })
	for _, path := range paths {
		loaded, err := loader.Import(path)
		if err != nil {
			t.Fatalf("import %s: %v", path, err)
		}
		packages = append(packages, loaded)
	}
	return packages
}

func isInternal(path string) bool { return strings.HasPrefix(path, module+"internal/") }

// listExportedObjects returns the exported declarations of a package, with the exported fields and methods of its types.
func listExportedObjects(loaded *types.Package) (objects []types.Object) {
	for _, name := range loaded.Scope().Names() {
		object := loaded.Scope().Lookup(name)
		if !object.Exported() {
			continue
		}
		objects = append(objects, object)
		if _, isType := object.(*types.TypeName); !isType {
			continue
		}
		for _, receiver := range []types.Type{object.Type(), types.NewPointer(object.Type())} {
			for method := range types.NewMethodSet(receiver).Methods() {
				objects = append(objects, method.Obj())
			}
		}
		if structure, isStruct := object.Type().Underlying().(*types.Struct); isStruct {
			for field := range structure.Fields() {
				objects = append(objects, field)
			}
		}
	}
	return slices.DeleteFunc(objects, func(object types.Object) bool { return !object.Exported() })
}

func TestPublicAPIMentionsNoInternalType(t *testing.T) {
	objectCount := 0
	for _, loaded := range loadPublicPackages(t) {
		for _, object := range listExportedObjects(loaded) {
			objectCount++
			mentioned := []types.Type{object.Type(), types.Unalias(object.Type())}
			if _, isStruct := object.Type().Underlying().(*types.Struct); !isStruct {
				mentioned = append(mentioned, object.Type().Underlying())
			}
			if slices.ContainsFunc(mentioned, func(next types.Type) bool { return strings.Contains(next.String(), module+"internal/") }) {
				t.Errorf("%s mentions an internal type", types.ObjectString(object, (*types.Package).Name))
			}
		}
	}
	if objectCount < 500 {
		t.Errorf("checked %d exported names, expected at least 500", objectCount)
	}
}
