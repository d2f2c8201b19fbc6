#include <gmock/gmock.h>

#include <regex>

#include "support/refusal.hpp"
#include "support/scratch_folder.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Sample {
  const char* file;
  const char* text;
};

constexpr Sample kJson{"net.json",
                       R"({"routers": [{"name": "Zürich", "pop": "p", "x_km": 1, "y_km": 2}, {"name": "b"}],
 "links": [{"a": "Zürich", "b": "b", "cost": 10, "cost_ba": 12, "delay_ms": 1.5, "capacity_mbps": 100},
           {"a": "b", "b": "Zürich"}]})"};

// The first two nodes are one degree of latitude apart: 111 km.
constexpr Sample kGraphMl{"net.graphml", R"(<?xml version="1.0" encoding="utf-8"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
 <key attr.name="label" for="edge" id="e"/><key attr.name="label" for="node" id="n"/>
 <key attr.name="Latitude" for="node" id="y"/><key attr.name="LinkSpeedRaw" for="edge" id="s"/>
 <key attr.name="Longitude" for="node" id="x"><default>8</default></key>
 <graph edgedefault="undirected">
  <node id="4"><data key="n">Zürich &amp; Co</data><data key="y">47</data></node>
  <node id="7"><data key="n">Twin</data><data key="y">48.0</data></node>
  <node id="9"><data key="n">Twin</data></node>
  <edge source="4" target="7"><data key="s">2.5e9</data></edge>
  <edge source="4" target="7"/><edge source="7" target="7"/><edge source="7" target="9"/>
 </graph>
</graphml>)"};

constexpr Sample kGml{"net.GML", R"(graph [
 node [ id 4 label "Zürich &amp; Co" Latitude 47 Longitude 8 graphics [ x 1 ] ]
 node [ id 7 label "Twin" Latitude 48.0 Longitude 8 ]
 node [ id 9 label "Twin" ]
 edge [ source 4 target 7 id "e1" LinkSpeedRaw 2500000000.0 ]
 edge [ source 4 target 7 ] edge [ source 7 target 7 ] edge [ source 7 target 9 ]
])"};

constexpr Sample kRepetita{"net.graph", R"(NODES 2
label x y
Zürich,+CH 0.0 0.0
b 0.0 0.0

EDGES 4
label src dest weight bw delay
e0 0 1 10 2000 3
e1 0 1 20 2000 4
e2 1 0 11 1000 3
e3 1 0 21 2000 4
)"};

class TopologyFile : public testing::Test {
 protected:
  Topology load(const Sample& sample, const LoadOptions& options = {}) {
    return load_topology(folder.write(sample.file, sample.text), options, &notices);
  }

  Topology load_edited(const Sample& sample, const char* pattern, const char* replacement) {
    return load({sample.file, std::regex_replace(sample.text, std::regex(pattern), replacement).c_str()});
  }

  std::string refusal(const Sample& sample, const char* pattern, const char* replacement) {
    return refusal_of([&] { load_edited(sample, pattern, replacement); });
  }

  ScratchFolder folder;
  std::vector<std::string> notices;
};

TEST_F(TopologyFile, JsonGivesEveryFieldAndItsDefault) {
  const Topology topology = load(kJson);
  EXPECT_THAT(topology.routers(),
              ElementsAre(TopologyRouter{"Zürich", "p", Position{1, 2}}, TopologyRouter{"b"}));
  EXPECT_THAT(topology.links(),
              ElementsAre(TopologyLink{0, 1, 10, 12, 1500us, 100, PortNumber{1}, PortNumber{1}},
                          TopologyLink{1, 0, 1, 1, 0us, std::nullopt, PortNumber{2}, PortNumber{2}}));
}

TEST_F(TopologyFile, SlipsInJsonAreNamed) {
  EXPECT_THAT(refusal(kJson, "cost_ba", "cost_ab"),
              HasSubstr(R"(net.json: links[0]: unknown key "cost_ab"; did you mean)"));
  EXPECT_THAT(refusal(kJson, R"("b": "Zürich")", R"("b": "Zurich")"),
              HasSubstr(R"(links[1]: unknown router "Zurich"; did you mean "Zürich"?)"));
  EXPECT_THAT(refusal(kJson, R"("name": "b")", R"("name": "Zürich")"), HasSubstr("two routers are named"));
  EXPECT_THAT(refusal(kJson, "1.5,", "1.5"), HasSubstr("line 2"));
  EXPECT_THAT(refusal(kJson, "12", "\"12\""), HasSubstr(R"("cost_ba" must be a number, without quotes)"));
  for (const char* cost : {"0", "16777216", "1.5", "null"}) {
    EXPECT_THAT(refusal(kJson, "12", cost),
                HasSubstr(R"("cost_ba" must be a whole number from 1 to 16777215)"));
  }
}

TEST_F(TopologyFile, MapsGetCostsAndDelaysFromDistance) {
  for (const Sample& sample : {kGraphMl, kGml}) {
    notices.clear();
    const Topology topology = load(sample);
    ASSERT_EQ(topology.links().size(), 3);
    const TopologyLink& link = topology.links()[topology.link_named("Zürich & Co", "Twin#7")];
    EXPECT_EQ(link.cost_ba, 111);
    EXPECT_EQ(link.delay, 556us);
    EXPECT_EQ(link.capacity_mbps, 2500);
    EXPECT_EQ(topology.links()[topology.link_named("Twin#7", "Twin#9")].cost_ab, 111);
    EXPECT_THAT(notices, ElementsAre(HasSubstr("1 of 3 routers have no coordinates"),
                                     HasSubstr(R"("Twin#7" to itself)")));
  }
}

TEST_F(TopologyFile, AMapsOwnWeightsWinOverDistance) {
  EXPECT_EQ(load_edited(kGml, "LinkSpeedRaw 2500000000.0", "weight 7").links()[0].cost_ab, 7);
  EXPECT_THAT(refusal(kGraphMl, "LinkSpeedRaw", "cost"),
              HasSubstr(R"(edge from "4" to "7": "cost" must be)"));
}

TEST_F(TopologyFile, AnEdgeWithNoCostAmongOthersGetsANotice) {
  const auto notice = HasSubstr(
      R"(2 of 4 edges have no cost or weight, so their length in km stands for it; the first, from "4" to "7", gets 111)");
  load_edited(kGml, "LinkSpeedRaw 2500000000.0", "weight 7");
  EXPECT_THAT(notices, testing::Contains(notice));
  notices.clear();
  load_edited(
      kGraphMl, R"(<edge source="4" target="7"><data key="s">2.5e9</data></edge>([^]*</graph>))",
      R"(<edge source="4" target="7"><data key="w">7</data></edge>$1<key attr.name="weight" id="w"/>)");
  EXPECT_THAT(notices, testing::Contains(notice));
}

TEST_F(TopologyFile, CharacterReferencesAreDecodedOnce) {
  for (const Sample& sample : {kGraphMl, kGml}) {
    const Topology topology =
        load_edited(sample, "Zürich &amp; Co", "Z&#252;rich &#x6771; &#34;&#38;lt;&amp;#252; AT&T");
    EXPECT_EQ(topology.routers()[0].name, R"(Zürich 東 "&lt;&#252; AT&T)");
  }
  EXPECT_EQ(load_edited(kGml, "Zürich &amp; Co", " <a>  'b' ").routers()[0].name, " <a>  'b' ");
}

TEST_F(TopologyFile, UnitCostsKeepTheDelays) {
  const TopologyLink link = load(kGraphMl, {.unit_costs = true}).links()[0];
  EXPECT_EQ(link.cost_ab + link.cost_ba, 2);
  EXPECT_EQ(link.delay, 556us);
}

TEST_F(TopologyFile, SlipsInMapsAreNamed) {
  EXPECT_THAT(refusal(kGraphMl, R"(target="9")", R"(target="5")"), HasSubstr(R"(unknown node "5")"));
  EXPECT_THAT(refusal(kGraphMl, "48.0", "48,0"), HasSubstr(R"(node "7": "Latitude" must be a number)"));
  EXPECT_THAT(refusal(kGraphMl, "undirected", "directed"), HasSubstr("the graph is directed"));
  EXPECT_THAT(refusal(kGraphMl, "</graph>", ""), HasSubstr("line 13"));
  EXPECT_THAT(refusal(kGml, "target 9", "target 5"), HasSubstr("line 6"));
  EXPECT_THAT(refusal(kGml, "ü", "\xfc"), HasSubstr("is not UTF-8"));
}

TEST_F(TopologyFile, AValueGivenTwiceIsRefusedInEveryFormat) {
  EXPECT_THAT(refusal(kJson, R"("a": "b")", R"("a": "b", "a": "b")"),
              HasSubstr(R"(links[1]: the key "a" is given twice)"));
  EXPECT_THAT(refusal(kJson, R"("links")", R"("links": [], "links")"),
              HasSubstr(R"(net.json: the key "links" is given twice)"));
  EXPECT_THAT(refusal(kGraphMl, R"(target="9")", R"(target="9" target="4")"),
              HasSubstr(R"(line 11: "target" is given twice)"));
  EXPECT_THAT(refusal(kGraphMl, "48.0", R"(48</data><data key="y">49)"),
              HasSubstr(R"(line 8: "Latitude" is given twice)"));
  EXPECT_THAT(refusal(kGml, "target 9", "target 9 cost 1 cost 2"),
              HasSubstr(R"(line 6: "cost" is given twice)"));
}

TEST_F(TopologyFile, EndlessNestingIsRefused) {
  std::string lists;
  for (int depth = 0; depth < 200; ++depth) lists += "a [ ";
  EXPECT_THAT(refusal(kGml, "x 1", lists.c_str()), HasSubstr("nested more than 100 deep"));
  EXPECT_THAT(refusal(kJson, "1.5", std::string(200, '[').c_str()), HasSubstr("nested more than 100 deep"));
}

TEST_F(TopologyFile, GraphMlMayDeclareAnAttributeOnceForEachType) {
  const Topology topology = load({"typed.graphml", R"(<graphml>
    <key attr.name="weight" for="edge" id="d0" attr.type="long"/>
    <key attr.name="weight" for="edge" id="d1" attr.type="double"/>
    <graph><node id="a"/><node id="b"/>
      <edge source="a" target="b"><data key="d0">5</data></edge>
      <edge source="a" target="b"><data key="d1">7.0</data></edge>
    </graph></graphml>)"});
  EXPECT_EQ(topology.links().at(0).cost_ab, 5);
  EXPECT_EQ(topology.links().at(1).cost_ab, 7);
}

TEST_F(TopologyFile, RepetitaEdgesArePairedInOrder) {
  EXPECT_THAT(load(kRepetita).links(),
              ElementsAre(TopologyLink{0, 1, 10, 11, 3ms, 1, PortNumber{1}, PortNumber{1}},
                          TopologyLink{0, 1, 20, 21, 4ms, 2, PortNumber{2}, PortNumber{2}}));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("milliseconds")));
}

TEST_F(TopologyFile, RepetitaDelaysAreMicrosecondsIfLongOrIfAsked) {
  EXPECT_EQ(load_edited(kRepetita, " 4\ne", " 4000\ne").links()[0].delay, 3us);
  EXPECT_EQ(load(kRepetita, {.repetita_delay_unit = 1us}).links()[0].delay, 3us);
}

TEST_F(TopologyFile, CoordinatesTellTheUnitOfShortRepetitaDelays) {
  EXPECT_EQ(load_edited(kRepetita, "0.0 0.0\nb 0.0 0.0", "8.54 47.37\nb 8.545 47.37").links()[0].delay, 3us);
  EXPECT_THAT(notices, testing::IsEmpty());
  EXPECT_EQ(load_edited(kRepetita, "0.0 0.0\nb 0.0 0.0", "8.54 47.37\nb 2.35 48.86").links()[0].delay, 3ms);
}

TEST_F(TopologyFile, ALongLabelIsCutBetweenCharactersWithANotice) {
  std::string label = "x";
  for (int i = 0; i < 40; ++i) label += "ü";
  for (const Sample& sample : {kGraphMl, kGml, kRepetita}) {
    notices.clear();
    const std::string name = load_edited(sample, "Zürich", label.c_str()).routers()[0].name;
    EXPECT_THAT(name, testing::AnyOf(label.substr(0, 61) + "#4", label.substr(0, 61) + "#0"));
    EXPECT_THAT(notices, testing::Contains(HasSubstr("names are cut to 64 bytes")));
  }
  const Topology twins = load_edited(kGml, "Twin", std::string(64, 'a').c_str());
  EXPECT_EQ(twins.routers()[2].name, std::string(62, 'a') + "#9");
}

TEST_F(TopologyFile, LabelsMayRepeatAndSpanLines) {
  for (const Sample& sample : {kGraphMl, kGml})
    EXPECT_EQ(load_edited(sample, " &amp; ", "\r\n    &amp;\t").routers()[0].name, "Zürich & Co");
  EXPECT_EQ(load_edited(kRepetita, "Zürich,.CH", "b").routers()[1].name, "b#1");
}

TEST_F(TopologyFile, AttributesAreReadInAnyCase) {
  for (const Sample& sample : {kGraphMl, kGml}) {
    for (const auto& [name, spelling] :
         {std::pair{"label", "Label"}, {"Latitude", "latitude"}, {"LinkSpeedRaw", "LINKSPEEDRAW"}})
      EXPECT_EQ(to_json(load_edited(sample, name, spelling)), to_json(load(sample))) << spelling;
  }
  EXPECT_EQ(load_edited(kGml, "LinkSpeedRaw 2500000000.0", "Weight 7").links()[0].cost_ab, 7);
  EXPECT_EQ(load_edited(kGml, "LinkSpeedRaw 2500000000.0", "Weight 7 weight 8").links()[0].cost_ab, 8);
  EXPECT_EQ(load_edited(kGraphMl, "LinkSpeedRaw([^]*)2.5e9", "Weight$017").links()[0].cost_ab, 7);
}

TEST_F(TopologyFile, OneFileMayMixCases) {
  for (const auto& [usual, other] : {std::pair{R"(9 label)", R"(9 Label)"},
                                     {R"(edge (\[ source 7 target 9))", "Edge $1"},
                                     {"Latitude 47", "latitude 47"},
                                     {"graph ", "Graph "}})
    EXPECT_EQ(to_json(load_edited(kGml, usual, other)), to_json(load(kGml))) << other;
  const Topology mixed =
      load_edited(kGraphMl, "(<graph [^]*9.><data key=).n.", "<key attr.name='LABEL' id='m'/>$1'm'");
  EXPECT_EQ(to_json(mixed), to_json(load(kGraphMl)));
  load_edited(kGml, "target 9", "target 9 cost 3 Cost 9");
  EXPECT_THAT(notices, testing::Contains(HasSubstr(R"("Cost" is ignored beside "cost", first in line 6)")));
}

TEST_F(TopologyFile, AGraphMlKeyWithNoNameIsKnownByItsId) {
  const char* costly = R"(<edge source="7" target="9"><data key="cost">50</data></edge>)";
  EXPECT_EQ(load_edited(kGraphMl, R"(<edge source="7" target="9"/>)", costly).links().back().cost_ab, 50);
  EXPECT_THAT(notices, testing::Contains(HasSubstr(R"(no <key> declares "cost")")));
  const Topology nameless =
      load_edited(kGraphMl, "(<graph [^]*key=).s.>2.5e9", "<key id='cost' for='edge'/>$1'cost'>50");
  EXPECT_EQ(nameless.links()[0].cost_ab, 50);
}

TEST_F(TopologyFile, WhatWouldBePassedOverIsRefusedWithItsLine) {
  for (const auto& [pattern, slip, cause] : std::vector<std::array<const char*, 3>>{
           {R"(\n\]$)", "\n] edge [ source 4 target 9 ]", "line 7: this edge is not directly inside"},
           {"target 9", "target 9 edge [ source 4 target 9 ]", "line 6: this edge is not directly inside"},
           {R"(edge (\[ source 7 target 9))", "egde $1", R"(line 6: "egde" has a source and a target)"},
           {R"(\n\]$)", "\n] graph [ ]", "line 7: a file holds one graph"},
           {R"(graph \[)", "graph [ Directed 1", "line 1: the graph is directed"},
           {R"(graph \[)", R"(graph [ directed "1")", "line 1: the graph is directed"}})
    EXPECT_THAT(refusal(kGml, pattern, slip), HasSubstr(cause));
  for (const auto& [slip, cause] :
       {std::pair{R"(</graph><edge source="4" target="9"/>)", "line 12: this <edge> is not"},
        {R"(<Edge source="4" target="9"/></graph>)", "line 12: write <edge>"},
        {"<hyperedge/></graph>", "line 12: a link has two ends"}})
    EXPECT_THAT(refusal(kGraphMl, "</graph>", slip), HasSubstr(cause));
}

TEST_F(TopologyFile, ACostUnderAnotherNameGetsANotice) {
  for (const Sample& sample : {kGraphMl, kGml}) {
    notices.clear();
    load_edited(sample, "LinkSpeedRaw", "IgpMetric");
    EXPECT_THAT(notices, testing::Contains(HasSubstr(R"("IgpMetric" instead, rename it to "cost")")));
  }
}

TEST_F(TopologyFile, SlipsInRepetitaAreNamed) {
  EXPECT_THAT(refusal(kRepetita, "label src", "label\u00a0src"), HasSubstr(R"(, not "label\xa0src dest)"));
  EXPECT_THAT(refusal(kRepetita, "e3 1 0", "e3 1 2"),
              HasSubstr(R"(line 11: "dest" must be a whole number from 0 to 1)"));
  EXPECT_THAT(refusal(kRepetita, "e3 1 0", "e3 0 1"),
              HasSubstr(R"(edge "e1" has no edge in the opposite direction)"));
  EXPECT_THAT(refusal(kRepetita, "EDGES 4", "EDGES 2"), HasSubstr("line 10: there are more rows"));
  EXPECT_THAT(refusal(kRepetita, "EDGES 4", "EDGES 2000000000"), HasSubstr("row 5 of 2000000000"));
}

TEST_F(TopologyFile, DemandsThatCarryNothingAreLeftOut) {
  const auto file =
      folder.write("net.demands", "DEMANDS 3\nlabel src dest bw\nd0 0 0 5\nd1 0 1 0\nd2 1 0 2500");
  EXPECT_THAT(load_demands(file, load(kRepetita)), ElementsAre(testing::FieldsAre(1, 0, 2.5, 0)));
}

TEST_F(TopologyFile, EveryFormatReadsTheSameAsWindowsSavesItAndAfterConversion) {
  for (const Sample& sample : {kJson, kGraphMl, kGml, kRepetita}) {
    const Topology clean = load(sample);
    const std::string saved = "\xEF\xBB\xBF" + std::regex_replace(sample.text, std::regex("\n"), "\r\n");
    EXPECT_EQ(to_json(load({sample.file, saved.c_str()})), to_json(clean));
    const std::string with_cr = std::regex_replace(sample.text, std::regex("\n"), "\r");
    EXPECT_EQ(to_json(load({sample.file, with_cr.c_str()})), to_json(clean));
    const Topology converted = load({"converted.json", to_json(clean).c_str()});
    EXPECT_EQ(converted.routers(), clean.routers());
    EXPECT_EQ(converted.links(), clean.links());
  }
}

}  // namespace
}  // namespace plantain
