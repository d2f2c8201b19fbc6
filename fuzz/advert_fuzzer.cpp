#include <algorithm>

#include "core/wire/accusations.hpp"
#include "core/wire/aggregates.hpp"
#include "core/wire/delay_report.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/member_weights.hpp"
#include "core/wire/move_notice.hpp"
#include "core/wire/overrun_report.hpp"
#include "core/wire/port_descriptions.hpp"
#include "core/wire/port_labels.hpp"
#include "core/wire/prefix_groups.hpp"
#include "fuzzer.hpp"
#include "samples.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const Advert& advert : sample_adverts())
    all.emplace_back(advert.bytes().begin(), advert.bytes().end());
  Aggregates aggregates;
  for (const char* prefix : {"10.0.0.0/8", "192.0.2.0/24", "2001:db8::/32"})
    aggregates.add(*IpPrefix::parse(prefix));
  AdvertContent content;
  content.set_item(AdvertItem::kAggregates, aggregates.encode());
  GroupStates{.last_resort = true, .withdrawn = 1 << 20}.put_in(content);
  append_bytes(all.emplace_back(), Advert({RouterId{2}, kAggregatesPart}, Sequence{1}, content).bytes());
  AdvertContent load = encode_load_report({{PortNumber{1}, 90, 64, 1e6, true, 80, 20}});
  add_overrun_report(load, {{{PortNumber{1}, true, 1e6, 2e5, 1e5}}, {{PortNumber{3}, 1e6, 2e5}}});
  add_move_notice(load, {1, {{{RouterId{2}, PortNumber{1}}, 50}}});
  add_delay_report(load, {true, {{PortNumber{1}, 250}}});
  add_member_weights(load, {{PortNumber{1}, 40}});
  const Advert loads({RouterId{1}, kLoadPart}, {}, load);
  all.emplace_back(loads.bytes().begin(), loads.bytes().end());
  const AdvertContent notes{
      .items = {encode_label(AdvertItem::kRiskGroup, "trench", std::array{PortNumber{1}}),
                encode_description(PortNumber{1}, "Fibre")}};
  append_bytes(all.emplace_back(), Advert({RouterId{2}, kLinkParts}, Sequence{1}, notes).bytes());
  AdvertContent accusing;
  set_accusations(accusing, std::array{Accusation{RouterId{1}, Sequence{7}}});
  append_bytes(all.emplace_back(), Advert({RouterId{2}, 0}, Sequence{1}, accusing).bytes());
  return all;
}

bool decode(ByteView input) {
  Bytes bytes(input.begin(), input.end());
  correct_content_hash(bytes);
  const auto advert = Advert::decode(bytes);
  if (!advert) return false;
  const Advert again(advert->key(), advert->version().sequence, advert->content());
  require(again.content() == advert->content(), "content survives encoding");
  require(Advert::decode(again.bytes()).has_value(), "what is accepted can be encoded again");
  const ByteView item = advert->item(AdvertItem::kAggregates);
  if (const auto ranges = Aggregates::decode(item))
    require(std::ranges::equal(ranges->encode(), item), "aggregates have one encoding");
  AdvertContent notes;
  const StatedLabels labels = decode_labels(*advert);
  for (const LabelledPorts& label : labels.tags)
    notes.items.push_back(encode_label(AdvertItem::kTag, label.name, label.ports));
  for (const LabelledPorts& label : labels.risk_groups)
    notes.items.push_back(encode_label(AdvertItem::kRiskGroup, label.name, label.ports));
  for (const LabelledPorts& label : labels.stock_routers)
    notes.items.push_back(encode_label(AdvertItem::kStockRouter, label.name, label.ports));
  require(decode_labels(Advert(advert->key(), {}, notes)) == labels, "labels survive encoding");
  PortDescriptions descriptions;
  decode_descriptions(*advert, descriptions);
  for (const auto& [link, text] : descriptions)
    require(text.starts_with(to_text(encode_description(link.port, text).value)),
            "a description is only cut");
  AdvertContent accusing;
  set_accusations(accusing, accusations_in(*advert));
  require(accusations_in(Advert({RouterId{1}, 0}, {}, accusing)) == accusations_in(*advert),
          "accusations survive encoding");
  AdvertContent states;
  GroupStates::of(*advert).put_in(states);
  require(GroupStates::of(Advert({RouterId{1}, 0}, {}, states)) == GroupStates::of(*advert),
          "states survive encoding");
  for (const Overrun& link : decode_overrun_report(advert->content()).links)
    require(link.delivered >= 0 && link.lost >= 0 && link.room >= 0, "rates are numbers");
  AdvertContent load = encode_load_report(decode_load_report(advert->content()));
  add_move_notice(load, decode_move_notice(advert->content()));
  add_delay_report(load, decode_delay_report(advert->content()));
  add_member_weights(load, decode_member_weights(advert->content()));
  require(Advert({RouterId{1}, kLoadPart}, {}, load).bytes().size() <= kMaxAdvertSize, "loads fit a part");
  return true;
}

}  // namespace plantain
