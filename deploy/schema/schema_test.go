// Package schema checks what the chart renders against the types of Kubernetes and the Prometheus
// operator. It is a module of its own, so that the program does not depend on them.
package schema

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"

	monitoring "github.com/prometheus-operator/prometheus-operator/pkg/apis/monitoring/v1"
	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
)

const least = " --set provider=corvid,image=airpact"

func helm(t *testing.T, args string) *exec.Cmd {
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("needs helm")
	}
	return exec.CommandContext(t.Context(), "helm", strings.Fields(args+" --kube-version 1.31.0 ../chart")...)
}

// render refuses a field that is unknown, repeated or of the wrong type.
func render(t *testing.T, values string) (objects []runtime.Object) {
	said, err := helm(t, "lint --strict"+values).CombinedOutput()
	require.NoError(t, err, "%s", said)
	text, err := helm(t, "template"+values).Output()
	require.NoError(t, err)
	scheme := runtime.NewScheme()
	require.NoError(t, errors.Join(apps.AddToScheme(scheme), core.AddToScheme(scheme), policy.AddToScheme(scheme), monitoring.AddToScheme(scheme)))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for documents := yaml.NewYAMLReader(bufio.NewReader(bytes.NewReader(text))); ; {
		document, err := documents.Read()
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		object, _, err := decoder.Decode(document, nil, nil)
		require.NoError(t, err, "%s", document)
		objects = append(objects, object)
	}
}

func only[T runtime.Object](objects []runtime.Object) (found []T) {
	for _, object := range objects {
		if typed, is := object.(T); is {
			found = append(found, typed)
		}
	}
	return found
}

func TestEverySelectorFindsThePods(t *testing.T) {
	objects := render(t, " --values ../chart/ci/all-values.yaml")
	pod := only[*apps.StatefulSet](objects)[0].Spec.Template
	require.Equal(t, pod.Labels, only[*policy.PodDisruptionBudget](objects)[0].Spec.Selector.MatchLabels)
	require.Equal(t, pod.Labels, only[*monitoring.PodMonitor](objects)[0].Spec.Selector.MatchLabels)
	require.Equal(t, pod.Labels, pod.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels)
	require.NotEmpty(t, only[*monitoring.PrometheusRule](objects)[0].Spec.Groups)
}

func TestNodesReachEachOtherBeforeTheyAreReady(t *testing.T) {
	objects := render(t, least)
	require.Equal(t, apps.ParallelPodManagement, only[*apps.StatefulSet](objects)[0].Spec.PodManagementPolicy)
	reached := map[string]bool{}
	for _, service := range only[*core.Service](objects) {
		reached[service.Name] = service.Spec.PublishNotReadyAddresses
	}
	require.Equal(t, map[string]bool{"corvid": false, "corvid-pods": true, "corvid-1": true, "corvid-2": true, "corvid-3": true}, reached)
}

func TestMistakenValuesAreRefused(t *testing.T) {
	for mistake, named := range map[string]string{
		"provider=": "provider", "replicas=5": "replicas", "nodes=0": "nodes",
		"backup.store=https://s3.example.com/backups": "recipients", "backup.store=/backups": "store",
	} {
		said, err := helm(t, "template"+least+","+mistake).CombinedOutput()
		require.Error(t, err, mistake)
		require.Contains(t, string(said), named)
	}
}
