// A neighbour that holds the key sends a running control plane any control messages.
#include <algorithm>
#include <utility>

#include "core/control/control_plane.hpp"
#include "core/linkstate/secure_channel.hpp"
#include "fuzzer.hpp"
#include "samples.hpp"

namespace plantain {
namespace {

constexpr SharedKey kKey{KeyId{1}, {7}};
constexpr Endpoint kNeighborAddress{{IpFamily::kV4, {192, 0, 2, 2}}, 7000};
constexpr Duration kStart = 1h;
constexpr std::uint8_t kRandomByte = 1;
constexpr SessionEnd kRouterEnd{RouterId{1}, PortNumber{1}, 0x0101'0101'0101'0101};
constexpr SessionEnd kNeighborEnd{RouterId{2}, PortNumber{1}, 99};

class Router : public ControlShell {
 public:
  Router() { run_for(0ms); }

  void receive(ByteView datagram) {
    plane_.receive(datagram, kNeighborAddress, now_);
    run_for(20ms);
  }

  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ <= end; now_ += 20ms) {
      if (const auto verdict = std::exchange(verdict_, std::nullopt)) plane_.hear_verdict(*verdict, now_);
      plane_.advance(now_);
      if (auto job = std::move(job_)) {
        job->run();
        plane_.finish_job(std::move(job));
        plane_.advance(now_);
      }
    }
  }

  bool knows_another_router() const {
    bool found = false;
    plane_.for_each_advert([&](const Advert& advert) { found |= advert.key().origin != kRouterEnd.router; });
    return found;
  }

 private:
  void send(PortNumber /*port*/, Channel /*channel*/, ByteView datagram) override {
    require(datagram.size() <= datagram_capacity(1500, IpFamily::kV4), "datagrams fit the link");
    require(decode_hello(datagram) || decode_control_message(body_of(datagram)),
            "the router sends only what it would accept");
  }
  void fill_random(MutableByteView bytes) override { std::fill(bytes.begin(), bytes.end(), kRandomByte); }
  void reserve_sequence(Sequence /*limit*/) override {}
  void report(const LinkStateEvent& /*event*/) override {}
  void check_link(PortNumber /*port*/) override {}
  void flush_sends() override {}
  // Its link carries data, or it would never come up.
  void publish(std::shared_ptr<const ForwardingTable> table) override {
    if (!table->ports || table->ports->empty()) return;
    if (const auto& session = table->ports->back().session)
      verdict_ = {.port = session->port, .epoch = session->epoch, .liveness = Liveness::kAlive};
  }
  void start_job(std::unique_ptr<PlanJob> job) override { job_ = std::move(job); }
  LinkStats link_stats(PortNumber /*port*/) const override { return {}; }

  Instant now_{kStart};
  std::unique_ptr<PlanJob> job_;
  std::optional<LaneStatus> verdict_;
  ControlPlane plane_{{.id = kRouterEnd.router,
                       .name = "a",
                       .ports = {{kRouterEnd.port, kNeighborAddress, kNeighborEnd.port}},
                       .keys = {kKey}},
                      {},
                      {},
                      *this,
                      now_};
};

void correct_content_hashes(Bytes& body) {
  constexpr std::uint8_t kAdvertItem = 1;
  Bytes status;
  append_status(status, {});
  ByteReader reader(body);
  reader.take(status.size());
  while (!reader.at_end()) {
    const auto type = reader.read<std::uint8_t>();
    const ByteView item = reader.take(reader.read<std::uint16_t>());
    if (reader.ok() && type == kAdvertItem)
      correct_content_hash(MutableByteView(body).subspan(item.data() - body.data(), item.size()));
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  const Advert large({RouterId{2}, kLinkParts}, Sequence{1},
                     {.items = {{.type = 200, .value = Bytes(kPieceSize)}}});
  std::vector<Bytes> pieces(piece_count(large));
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    append_status(pieces[index], {});
    append_piece(pieces[index], large, index);
  }
  return {series_of(std::vector(4, sample_control_message())), series_of(pieces)};
}

bool decode(ByteView input) {
  Router router;
  router.receive(encode_hello(
      {HelloStage::kAnswer, kNeighborEnd, kRouterEnd.port, kRouterEnd.nonce, 1500, 0, kStart / 1ms}, kKey));
  SecureChannel neighbor({.neighbor_port = kRouterEnd.port}, kNeighborEnd, kRouterEnd, {&kKey, 1});
  for (Bytes& body : messages_in(input)) {
    correct_content_hashes(body);
    if (!decode_control_message(body)) {
      router.receive(body);  // As a datagram from someone without the key.
      continue;
    }
    Bytes datagram(kHeaderSize);
    append_bytes(datagram, body);
    neighbor.seal(Channel::kControl, datagram);
    router.receive(datagram);
  }
  router.run_for(1s);
  return router.knows_another_router();
}

}  // namespace plantain
