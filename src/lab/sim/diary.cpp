#include "lab/sim/diary.hpp"

#include <fmt/format.h>

#include "lab/check/wording.hpp"

namespace plantain::sim {
namespace {

struct Wording {
  const Topology& topology;
  RouterIndex router;

  std::string port_text(PortNumber port) const {
    const RouterIndex neighbor = topology.links()[topology.links_of(router)[raw(port) - 1]].other(router);
    return fmt::format("port {} to {}", raw(port), router_text(topology, neighbor));
  }
  std::string advert_text(AdvertKey key, AdvertVersion version) const {
    return fmt::format("{}'s part {}, sequence {} (hash {:08x})",
                       router_text(topology, router_index(key.origin)), key.part, raw(version.sequence),
                       version.content_hash);
  }

  std::string operator()(const LinkChanged& change) const {
    return fmt::format("{} is {} ({})", port_text(change.port), to_string(change.to),
                       to_string(change.cause));
  }
  std::string operator()(const AdvertStored& stored) const {
    return "stores " + advert_text(stored.key, stored.version);
  }
  std::string operator()(const AdvertSent& sent) const {
    return fmt::format("sends {} by {}", advert_text(sent.key, sent.version), port_text(sent.port));
  }
  std::string operator()(const DatagramRejected& rejected) const {
    return fmt::format("rejects a datagram ({})", to_string(rejected.reason));
  }
  std::string operator()(const DuplicateId&) const { return "believes that another router has its id"; }
  std::string operator()(const DataBlocked& blocked) const {
    return port_text(blocked.port) + " carries no data";
  }
  std::string operator()(const KeysUnanswered& keys) const {
    return port_text(keys.port) + " gets no answer under its new keys";
  }
  std::string operator()(const WrongNeighbor& wrong) const {
    return port_text(wrong.port) + " refuses a router that it does not name";
  }
  std::string operator()(const PortRewired& rewired) const {
    return port_text(rewired.port) + " was rewired";
  }
};

}  // namespace

void Diary::note(Instant now, const Event& event) const {
  if (out_ == nullptr) return;
  write(now, fmt::format("EVENT {} {}", to_string(event.kind), subject_text(topology_, event)));
}

void Diary::note(Instant now, RouterIndex router, const LinkStateEvent& event) const {
  if (out_ == nullptr || now < zero_) return;
  write(now, router_text(topology_, router) + ": " + std::visit(Wording{topology_, router}, event));
}

void Diary::write(Instant now, std::string_view text) const {
  *out_ << fmt::format("{:10.6f} {}\n", to_seconds(now - zero_), text);
}

}  // namespace plantain::sim
