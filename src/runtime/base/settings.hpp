// What the data plane needs from a router's configuration. None of it changes while the router runs.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

class StrandSources;
class TunDevice;

// What each socket asks for at first.
inline constexpr int kSocketBufferBytes = 4 << 20;

// The customers' way in that needs no privileges. A datagram holds one IP packet, or several back to
// back: each says its own length (see ip_packet_size()), so a bundle needs no framing.
struct AccessSettings {
  Endpoint listen;
  std::optional<Endpoint> deliver_to;  // Without it, and without a TUN device, deliveries are dropped.
  bool bundle = false;                 // Deliver several packets in a datagram, of up to 65,507 bytes.
  bool allow_remote = false;  // The port has no authentication, so `listen` must be loopback unless set.

  bool operator==(const AccessSettings&) const = default;
};

struct TunSettings {
  std::shared_ptr<TunDevice> device;  // With a queue for each worker.
  // If not empty, only these destinations leave by the device, and the rest by the access port.
  std::vector<IpPrefix> prefixes;

  bool operator==(const TunSettings&) const = default;
};

enum class Batching : std::uint8_t {
  kAdaptive,  // Wait for fuller batches while short of a core, and stay awake with one to spare.
  kNeverWait,
  kAlwaysWait,
  kPoll,  // Never wait, and do not sleep either while packets keep coming. For workers with a core each.
};

struct DataPlaneSettings {
  Endpoint listen;       // The router's `listen`; see endpoint_of().
  unsigned workers = 1;  // 1 to kLanes.
  std::optional<AccessSettings> access;
  std::optional<TunSettings> tun;
  int socket_buffer_bytes = kSocketBufferBytes;  // Without CAP_NET_ADMIN, at most net.core.rmem_max.
  int pulse_socket = -1;  // The control thread's, if that has bound the data port first.
  bool udp_gro = true;
  bool udp_gso = true;
  Batching batching = Batching::kAdaptive;
  bool is_beside_igp = false;                           // Its links are tunnels across stock routers.
  std::shared_ptr<const StrandSources> strand_sources;  // May be null.

  bool operator==(const DataPlaneSettings&) const = default;
};

}  // namespace plantain
