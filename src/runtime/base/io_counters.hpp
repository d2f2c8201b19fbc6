#pragma once

#include "core/forward/counters.hpp"

namespace plantain {

// What happened between forwarding and the kernel.
enum class IoEvent : std::uint8_t {
  kNone,
  kSocketOverflow,        // Messages that the data socket had no room for.
  kAccessOverflow,        // The same at the access port or the TUN device.
  kSmallSocketBuffer,     // Sockets that were granted less buffer than they asked for.
  kSendFailed,            // Datagrams lost because the kernel refused them.
  kSegmentationRefused,   // Segmented sends that had to be repeated a datagram at a time.
  kMtuLowered,            // Times that a link's underlay took less than its configured MTU.
  kDeliveryFailed,        // Packets that the TUN device or access port refused, or that had no way out.
  kTunMalformed,          // Reads from the TUN device with an offload header that made no sense.
  kTunChecksumFilled,     // Packets whose checksum the kernel had left to the device.
  kTunCoalescingRefused,  // Coalesced writes that had to be repeated a packet at a time.
  kUnderlayRefused,       // Links' own datagrams that were routed into the TUN device, or would leave by it.
  kBatchWaits,            // Pauses to let a batch fill.
  kStale,  // Messages that had waited too long in the data socket, access port or TUN device to be of use.
  kCount
};

inline std::string_view to_string(IoEvent event) {
  return name_of(event, "socket_overflow", "access_overflow", "small_socket_buffer", "send_failed",
                 "segmentation_refused", "mtu_lowered", "delivery_failed", "tun_malformed",
                 "tun_checksum_filled", "tun_coalescing_refused", "underlay_refused", "batch_waits", "stale");
}

using IoCounters = CounterSet<IoEvent>;

}  // namespace plantain
