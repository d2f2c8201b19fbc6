// edge-load: sends any mix of TCP, UDP and echoes from one network namespace to another, and prints what
// arrived as one JSON object.
#include <CLI/CLI.hpp>
#include <future>
#include <iostream>

#include "edge/traffic.hpp"

int main(int count, char** arguments) try {
  using namespace plantain;
  Hosts hosts;
  double seconds = 2;
  unsigned streams = 0;
  std::string congestion = "cubic";
  UdpJob udp;
  WindowJob window;
  unsigned neighbors = 0;
  std::vector<int> echoes;
  CLI::App app("Sends checked traffic between two network namespaces");
  app.add_option("--client", hosts.client.space)->required();
  app.add_option("--client-cores", hosts.client.cores)->required();
  app.add_option("--server", hosts.server.space);
  app.add_option("--server-cores", hosts.server.cores);
  app.add_option("--address", hosts.server_address, "The server's")->check(CLI::ValidIPV4);
  app.add_option("--seconds", seconds)->check(CLI::Range(0.01, 600.0));
  app.add_option("--tcp", streams, "Streams");
  app.add_option("--congestion", congestion);
  const CLI::Option* sends_udp = app.add_option("--udp", udp.size, "Packet size, or 0 for IMIX")
                                     ->check(CLI::Range(64, 1500) | CLI::Range(0, 0));
  app.add_option("--burst", udp.burst, "Datagrams in each call")->check(CLI::Range(1, 44));
  app.add_option("--rate", udp.rate, "Datagrams a second; default all that the client can");
  const CLI::Option* sends_flows =
      app.add_option("--flows", window.size, "Their packets' size, or 0 for IMIX")
          ->check(CLI::Range(64, 1500) | CLI::Range(0, 0));
  app.add_option("--hub", neighbors, "IMIX among so many access ports, with no server")
      ->check(CLI::Range(2, 16));
  app.add_option("--under-way", window.under_way, "Packets of --flows or --hub")->check(CLI::PositiveNumber);
  app.add_flag("--one-pair", window.is_one_pair, "--flows have the same addresses");
  app.add_flag("--sinks-by-flow", window.sinks_by_flow, "The egress may move a flow between its cores");
  app.add_option("--echoes", echoes, "With these DSCPs")->check(CLI::Range(0, 63));
  CLI11_PARSE(app, count, arguments);
  if (neighbors == 0 &&
      (hosts.server.space.empty() || hosts.server.cores.empty() || hosts.server_address.empty()))
    throw std::invalid_argument("--server, --server-cores and --address are needed");
  if (udp.burst > 1 && udp.size == 0) throw std::invalid_argument("a burst's datagrams need one size");

  const Duration time = std::chrono::round<std::chrono::milliseconds>(seconds * 1.0s);
  std::map<std::string, std::future<nlohmann::json>> parts;
  const auto start = [&](const std::string& name, auto run) {
    parts[name] = std::async(std::launch::async, run);
  };
  if (streams > 0) start("tcp", [&] { return run_tcp_streams(hosts, streams, congestion, time); });
  if (*sends_udp) start("udp", [&] { return run_udp_flows(hosts, udp, time); });
  if (*sends_flows) start("flows", [&] { return run_many_flows(hosts, window, time); });
  if (neighbors > 0) start("flows", [&] { return run_hub_flows(hosts.client, neighbors, window, time); });
  if (streams > 0) std::this_thread::sleep_for(kWarmUp);
  for (const int dscp : echoes)
    start("echoes_" + std::to_string(dscp), [&, dscp] { return run_echoes(hosts, dscp, time); });
  nlohmann::json results;
  for (auto& [name, part] : parts) results[name] = part.get();
  std::cout << results << '\n';
} catch (const std::exception& error) {
  std::cerr << "edge-load: " << error.what() << '\n';
  return 1;
}
