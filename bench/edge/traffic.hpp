// What the client sends the server. Every byte that arrives is compared with what was sent.
#pragma once

#include <nlohmann/json.hpp>

#include "edge/hosts.hpp"

namespace plantain {

// TCP leaves slow start meanwhile, and nothing is measured.
inline constexpr Duration kWarmUp = 500ms;

inline constexpr std::array<std::size_t, 12> kImix{64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400};

nlohmann::json run_tcp_streams(const Hosts& hosts, unsigned streams, const std::string& congestion,
                               Duration time);

struct UdpJob {
  std::size_t size = 0;  // Of each IP packet; 0 is IMIX.
  unsigned burst = 1;    // Datagrams of one flow in each call.
  double rate = 0;       // Packets a second; 0 is as many as the client can.
};
nlohmann::json run_udp_flows(const Hosts& hosts, const UdpJob& job, Duration time);

// See Window.
struct WindowJob {
  std::size_t size = 0;  // Of each IP packet; 0 is IMIX.
  std::int64_t under_way = 1024;
  bool is_one_pair = false;    // The flows differ only in their source port, as a tunnel's do.
  bool sinks_by_flow = false;  // For an egress that moves flows between its cores.
};
nlohmann::json run_many_flows(const Hosts& hosts, const WindowJob& job, Duration time);
nlohmann::json run_hub_flows(const Host& host, unsigned neighbors, const WindowJob& job, Duration time);

// A thousand a second.
nlohmann::json run_echoes(const Hosts& hosts, int dscp, Duration time);

}  // namespace plantain
