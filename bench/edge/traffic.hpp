// What the client sends the server. Every byte that arrives is compared with what was sent.
#pragma once

#include <nlohmann/json.hpp>

#include "edge/hosts.hpp"

namespace plantain {

// TCP leaves slow start meanwhile, and nothing is measured.
inline constexpr Duration kWarmUp = 300ms;

nlohmann::json run_tcp_streams(const Hosts& hosts, unsigned streams, const std::string& congestion,
                               Duration time);

struct UdpJob {
  std::size_t size = 0;  // Of each IP packet; 0 is IMIX.
  unsigned burst = 1;    // Datagrams of one flow in each call.
  double rate = 0;       // Packets a second; 0 is as many as the client can.
};
nlohmann::json run_udp_flows(const Hosts& hosts, const UdpJob& job, Duration time);

// A thousand a second.
nlohmann::json run_echoes(const Hosts& hosts, int dscp, Duration time);

}  // namespace plantain
