package backup

import (
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var mapTables = []string{
	"CREATE EXTENSION vector", "CREATE EXTENSION IF NOT EXISTS postgis",
	"CREATE TABLE places (id int PRIMARY KEY, owner int, spot geometry(Point, 4326), globe geography GENERATED ALWAYS AS (spot::geography) STORED, taste vector(3))",
	"CREATE TABLE zones (id int PRIMARY KEY, area geometry(Polygon, 4326) CHECK (ST_IsValid(area)))", "CREATE TABLE coasts (id int PRIMARY KEY, line geometry)",
	"CREATE INDEX by_spot ON places USING gist (spot)", "CREATE INDEX ON places USING gist (globe)", "CREATE INDEX ON zones USING gist (area)",
	"CREATE INDEX by_taste ON places USING hnsw (taste vector_l2_ops)",
	`INSERT INTO places (id, owner, spot, taste) SELECT g, g % 7, ST_SetSRID(ST_MakePoint(5 + 4 * sin(g), 50 + 4 * cos(g * 1.7)), 4326), ARRAY[sin(g), cos(g * 3), sin(g * 7)]
		FROM generate_series(1, 2000) g`,
	"SELECT create_distributed_table('places', 'id'), create_distributed_table('zones', 'id'), create_reference_table('coasts')",
	"INSERT INTO zones SELECT g, ST_Buffer(ST_Point(g / 2.0, 46 + g / 3.0, 4326), 0.4) FROM generate_series(1, 20) g",
	"CREATE TABLE frames (id int, flat box2d, deep box3d, tiles box2d[])", "SELECT create_distributed_table('frames', 'id')",
	"INSERT INTO frames SELECT id + 1, box2d(g), box3d(ST_SetSRID(g, 0)), ARRAY[box2d(g), NULL] FROM (SELECT id, ST_Expand(ST_Translate(spot, -5, -50), 1 / 3.0) FROM places) AS grown (id, g)",
	"INSERT INTO coasts VALUES (1, 'SRID=4326;LINESTRING(1 47, 9 53)')",
	"CREATE INDEX ON places USING ivfflat (taste vector_cosine_ops) WITH (lists = 2)",
	"INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990001, '+proj=merc +lon_0=5 +datum=WGS84')",
	"UPDATE places SET taste = taste + '[1,1,1]', spot = ST_Translate(spot, 0.1, 0) WHERE id % 50 = 0",
	"ANALYZE places, zones",
}

const (
	nearestTaste = "SELECT id, taste FROM places ORDER BY taste <-> '[0.3,0.1,-0.5]' LIMIT 10"
	nearestSpot  = "SELECT id, ST_AsEWKT(spot) FROM places ORDER BY spot <-> ST_Point(4, 51, 4326) LIMIT 5"
)

var mapQueries = []string{
	"SET hnsw.ef_search = 400; SET ivfflat.probes = 2; SET enable_seqscan = off", nearestTaste, nearestSpot,
	"SELECT id FROM places WHERE id <> 7 ORDER BY taste <-> (SELECT taste FROM places WHERE id = 7) LIMIT 5",
	"SELECT id FROM places ORDER BY taste <=> '[1,2,3]' LIMIT 3",
	"SELECT owner, avg(taste)::halfvec(3), count(DISTINCT taste) FROM places GROUP BY 1 ORDER BY 1",
	"SELECT z.id, count(*), min(p.id) FROM zones z JOIN places p ON ST_Contains(z.area, p.spot) GROUP BY 1 ORDER BY 1",
	"SELECT a.id, b.id FROM zones a JOIN zones b ON a.area && b.area AND a.id < b.id ORDER BY 1, 2",
	"SELECT z.id, p.id FROM zones z, LATERAL (SELECT id FROM places ORDER BY spot <-> ST_Centroid(z.area) LIMIT 1) p ORDER BY 1",
	"SELECT count(*) FROM places JOIN coasts ON ST_DWithin(globe, line::geography, 20000)",
	"SELECT id, ST_AsText(ST_Transform(spot, 3857), 2), ST_AsText(ST_Transform(spot, 990001), 2) FROM places WHERE id <= 12 ORDER BY 1",
	"SELECT ST_Extent(spot), ST_NPoints(ST_Collect(spot)), ST_AsText(ST_MakeLine(spot ORDER BY id) FILTER (WHERE id < 5)) FROM places",
	"SELECT md5(string_agg(concat_ws(' ', ST_XMin(flat), ST_YMax(flat), ST_XMax(deep), ST_YMin(tiles[1])), ' ' ORDER BY id)), (SELECT ST_3DExtent(spot) FROM places) IS NULL FROM frames",
	"SELECT round(ST_Area(ST_Union(area))::numeric, 6) FROM zones",
	"SELECT ST_AsGeoJSON(spot), to_jsonb(spot), ST_AsGeoJSON(p.*, 'spot') IS NULL, (ST_DumpPoints(spot)).path FROM places p WHERE id IN (3, 4, 5) ORDER BY id",
	"SELECT f_table_name, f_geometry_column, srid, type, Find_SRID('public', 'places', 'spot'), postgis_lib_version() FROM geometry_columns ORDER BY 1, 2",
}

//test:search
func TestVectorsAndMapsThroughAFailoverASplitAndARestore(t *testing.T) {
	bin, err := exec.CommandContext(t.Context(), "../../scripts/get-postgres", "18", "pgvector", "postgis").Output()
	testcluster.Check(t, err)
	t.Setenv("SLUICE_PG_BIN", strings.TrimSpace(string(bin)))
	archive := filepath.Join(t.TempDir(), "archive")
	c := archived{testcluster.Start(t, testcluster.Options{
		Shards: 2, Replicas: 3, Gateways: 1, Splits: 1, FirstStart: true, ShardFlags: []string{"--extension=vector", "--extension=postgis", "--archive=" + archive},
	}), archive}
	plain, conn := testcluster.Dial(t, plainpg.Start(t)), c.Session(t, 0)
	for _, sql := range mapTables {
		if conn.RunEach(sql); !strings.Contains(sql, "create_distributed_table") {
			plain.RunEach(sql)
		}
	}
	compare := func(when string, conn testcluster.Session) {
		for _, sql := range mapQueries {
			got, err := conn.Try("%s", sql)
			if want := plain.RunEach(sql); got != want || err != nil {
				t.Errorf("%s, %s\ngot:  %s, %v\nwant: %s", when, sql, got, err, want)
			}
		}
		for sql, index := range map[string]string{nearestTaste: "by_taste", nearestSpot: "by_spot"} {
			if plan := conn.RunEach("EXPLAIN " + sql); !strings.Contains(plan, "Index Scan using "+index) {
				t.Errorf("%s, %s has the plan %s", when, sql, plan)
			}
		}
	}
	compare("at first", conn)
	conn.Fails("0A000", "SELECT ST_EstimatedExtent('places', 'spot')")

	testcluster.Check(t, c.Kill(c.Primary(t, 1).Name))
	compare("after a failover", conn)
	c.Heal(t)

	_, err = c.Split(t.Context(), 1, false, io.Discard)
	testcluster.Check(t, err)
	compare("after a split", conn)

	c.awaitPoint(t)
	c.Spec.Shards = 3 // for which the restored cluster needs ports
	restored, _ := c.restore(t, "latest", 1)
	compare("after a restore", restored)
}
