// A neighbour that holds the key answers a busy link with any reports, at any time. Whatever it claims, the
// link may not reuse a nonce, accept a counter twice, or hand a record back twice or changed.
#include <algorithm>
#include <map>
#include <set>

#include "core/link/links.hpp"
#include "fuzzer.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

constexpr PortNumber kPort{2};
constexpr unsigned kOwnLane = 3;

// Each message is a step, one byte that qualifies it, and a body.
enum class Step : std::uint8_t { kReport, kDetouredReport, kData, kSend, kWait, kAvoid, kNewSession, kCount };

class BusyLink : LinkShell {
 public:
  BusyLink() {
    links_.set_time(Instant{1h});
    start_session();
  }

  void take(Step step, std::uint8_t detail, ByteView body) {
    switch (step) {
      case Step::kReport:
      case Step::kDetouredReport:
        links_.receive_report(sealed(report_kind(detail % kLanes), ++reports_, body), step != Step::kReport);
        break;
      case Step::kData:
        receive_data(detail, body);
        break;
      case Step::kSend:
        for (const std::uint8_t size : body.first(std::min<std::size_t>(body.size(), 32)))
          offer(size, detail);
        break;
      case Step::kWait:
        links_.set_time(links_.now() + 1us * detail * detail * detail / 8);
        break;
      case Step::kAvoid:
        links_.note_new_routes([&](PortNumber) { return detail % 2 == 0; });
        break;
      default:
        start_session();
    }
    require(links_.advance() >= links_.now(), "the next turn is not in the past");
    for (const ReturnedRecord& returned : links_.take_returned()) check(returned);
    links_.take_detoured();
  }

  bool has_repaired() const { return links_.stats(kPort)->events(LinkEvent::kRepairs) > 0; }

 private:
  void start_session() {
    if (generation_ == UINT8_MAX) return;
    PortTable ports(raw(kPort) + 1);
    ports.back() = {std::make_shared<LinkSession>(session_between(1, 2, ++generation_)), true};
    links_.install(RouterId{1}, ports);
    accepted_.clear();
  }

  Bytes sealed(DatagramKind kind, std::uint64_t counter, ByteView body,
               Transmission transmission = Transmission::kFirst) const {
    Bytes datagram(kHeaderSize + body.size() + kTagSize);
    std::ranges::copy(body, datagram.begin() + kHeaderSize);
    LinkKeys keys;
    keys.use(session_between(2, 1, generation_));
    keys.seal(kind, counter, datagram, transmission);
    return datagram;
  }

  // The body is a counter, then an acknowledgement for the prefix. One whole record follows that.
  void receive_data(std::uint8_t lane_and_class, ByteView body) {
    ByteReader reader(body);
    const auto counter = reader.read<std::uint64_t>();
    Bytes data;
    append(data, DataPrefix{reader.read<std::uint32_t>(), reader.read<ArrivalTime>()},
           RecordHeader{.size = sizeof(RecordHeader)});
    const DatagramKind kind = data_kind(lane_and_class % kLanes, class_in(DatagramKind{lane_and_class}));
    links_.receive(sealed(kind, counter, data, Transmission(lane_and_class >> 7)),
                   lane_and_class >> 5 & kEcnBits, [&](ByteView /*record*/, const Crossing& /*crossing*/) {
                     require(accepted_.emplace(kind, counter).second, "a counter is accepted once");
                   });
  }

  void offer(std::uint8_t size, std::uint8_t tos) {
    Bytes payload;
    append(payload, ++offered_);
    payload.resize(payload.size() + size * 10UL, size);
    Record record{{.size = static_cast<std::uint16_t>(sizeof(RecordHeader) + payload.size())}, {}, payload};
    DataLink& link = *links_.at(kPort);
    ClassQueue* queue = link.queue_for(record, tos);
    if (queue == nullptr) return;
    link.send(*queue, record, {RouterId{1}, kPort}, tos);
    under_way_[offered_] = payload;
  }

  void check(const ReturnedRecord& returned) {
    if (!returned.is_undelivered) {
      const ByteView start = ByteView(returned.bytes).subspan(sizeof(RecordHeader));
      return require(under_way_.erase(ByteReader(start).read<std::uint32_t>()) == 1,
                     "a record is given up once");
    }
    Record record;
    require(parse_record(returned.bytes, record), "what comes back is a record");
    const auto original = under_way_.extract(ByteReader(record.payload).read<std::uint32_t>());
    require(!original.empty(), "a record comes back once");
    require(std::ranges::equal(original.mapped(), record.payload), "a record comes back unchanged");
  }

  void send(const LinkSession& link, ByteView datagrams, std::size_t segment_size,
            std::uint8_t /*tos*/) override {
    require(segment_size <= link.datagram_capacity, "datagrams fit the link");
    for_each_segment(datagrams, segment_size, [&](ByteView datagram) {
      const DatagramHeader header = read_header(datagram).value();
      const ByteView text = datagram.first(datagram.size() - kTagSize);
      const auto first =
          sent_.try_emplace({link.epoch, header.kind, header.counter}, text.begin(), text.end());
      require(std::ranges::equal(first.first->second, text), "a counter seals one text");
      require(is_data(header.kind) || decode_link_report(body_of(datagram)),
              "the link sends only what it would accept");
    });
  }
  void judge(const LaneStatus& /*verdict*/) override {}

  CounterSet<DatagramDrop> drops_;
  Counter records_lost_;
  Links links_{{.burst_bytes = 6000}, *this, drops_, records_lost_, records_lost_};
  std::uint8_t generation_ = 0;
  std::uint64_t reports_ = 0;
  std::uint32_t offered_ = 0;
  std::map<std::uint32_t, Bytes> under_way_;
  std::set<std::pair<DatagramKind, std::uint64_t>> accepted_;
  std::map<std::tuple<std::uint64_t, DatagramKind, std::uint64_t>, Bytes> sent_;
};

Bytes message(Step step, std::uint8_t detail, Bytes body = {}) {
  body.insert(body.begin(), {raw(step), detail});
  return body;
}

Bytes report(Step step, const ClassReport& part) {
  LinkReport whole;
  whole[raw(TrafficClass::kDefault)] = part;
  Bytes body;
  append_link_report(body, whole);
  return message(step, kOwnLane, body);
}

}  // namespace

std::vector<Bytes> seeds() {
  const Bytes burst = message(Step::kSend, 0, {1, 200, 100, 7, 255, 150, 150, 30, 150});
  const Bytes wait = message(Step::kWait, 40);
  const Bytes gap =
      report(Step::kReport, {Acknowledgement{.highest = 5, .arrival = {9, 1}, .gaps = {{2, 3}}}});
  const Poll first_poll{1, static_cast<std::uint64_t>(Duration(1h).count())};
  Bytes data;
  append(data, std::uint64_t{3}, std::uint32_t{5}, ArrivalTime{20, 1});
  return {
      series_of(
          {burst, wait, report(Step::kDetouredReport, {.indirect_probe = IndirectProbe{1, true}}),
           report(Step::kDetouredReport, {.indirect_reply = IndirectReply{Duration(1h + 8ms).count(), true}}),
           wait, gap, wait}),
      series_of(
          {burst, wait, gap, wait, message(Step::kData, kOwnLane, data),
           report(Step::kReport, {Acknowledgement{6}, PollAnswer{first_poll, 1}, Poll{1, 1}, Limits{1, 2}})}),
      series_of({burst, wait, gap, wait, wait, burst, message(Step::kAvoid, 0), message(Step::kWait, 70),
                 report(Step::kDetouredReport, {Acknowledgement{.highest = 5, .fence = 7, .gaps = {{3, 3}}}}),
                 message(Step::kNewSession, 0), message(Step::kWait, 255)})};
}

bool decode(ByteView input) {
  BusyLink link;
  for (const Bytes& each : messages_in(input)) {
    if (each.size() >= 2) link.take(Step(each[0] % raw(Step::kCount)), each[1], ByteView(each).subspan(2));
  }
  return link.has_repaired();
}

}  // namespace plantain
