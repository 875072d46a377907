package api

import (
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"
)

// spec is the OpenAPI file with its objects closed, so that a test fails on any member that the file does not declare.
var spec = sync.OnceValues(func() (*openapi3.T, routers.Router) {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		panic(err)
	}
	eachAnswerSchema(doc, func(schema *openapi3.Schema) {
		if schema.Type.Is(openapi3.TypeObject) && schema.AdditionalProperties.Has == nil {
			schema.WithoutAdditionalProperties()
		}
	})
	router, err := legacy.NewRouter(doc) // It validates the file.
	if err != nil {
		panic(err)
	}
	return doc, router
})

// eachAnswerSchema visits all that a node may send: its answers, and the schemas that nothing refers to, which are events.
func eachAnswerSchema(doc *openapi3.T, visit func(*openapi3.Schema)) {
	seen := map[*openapi3.Schema]bool{}
	var walk func(...*openapi3.SchemaRef)
	walk = func(refs ...*openapi3.SchemaRef) {
		for _, ref := range refs {
			if ref == nil || seen[ref.Value] {
				continue
			}
			seen[ref.Value] = true
			visit(ref.Value)
			walk(ref.Value.Items)
			walk(ref.Value.OneOf...)
			walk(ref.Value.AllOf...)
			for _, member := range ref.Value.Properties {
				walk(member)
			}
		}
	}
	for name, schema := range doc.Components.Schemas {
		if !strings.Contains(string(openAPI), "#/components/schemas/"+name+`"`) {
			walk(schema)
		}
	}
	for _, path := range doc.Paths.Map() {
		for _, operation := range path.Operations() {
			for _, answer := range operation.Responses.Map() {
				for _, content := range answer.Value.Content {
					walk(content.Schema)
				}
			}
		}
	}
}

func TestAClientThatValidatesAnswersAllowsALaterReleasesMembers(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	require.NoError(t, err)
	objects := 0
	eachAnswerSchema(doc, func(schema *openapi3.Schema) {
		if schema.Type.Is(openapi3.TypeObject) {
			objects++
			require.NotEqual(t, new(false), schema.AdditionalProperties.Has, "the object with %v", schema.Required)
		}
	})
	require.Greater(t, objects, 50)
}
