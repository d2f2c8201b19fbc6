// What FRR 8.4 printed for three routers, less some lines that nothing reads. The first has a marker and a
// link to each of the others, which share a LAN.
#pragma once

#include <string_view>

namespace plantain {

inline constexpr std::string_view kOspfSummary = R"({"routerId":"10.0.0.1","spfLastExecutedMsecs":4215,
"areas":{"0.0.0.0":{"spfExecutedCounter":10,"lsaNumber":4,"lsaRouterNumber":3,"lsaRouterChecksum":165657}}})";

// Two answers in one.
inline constexpr std::string_view kOspfDatabase = R"({"routerId":"10.0.0.1",
"networkLinkStates":{"areas":{"0.0.0.0":[
{"lsaAge":9,"linkStateId":"10.129.0.2","networkMask":24,
 "attchedRouters":{"10.0.0.2":{},"10.0.0.3":{}}}]}},
"routerLinkStates":{"areas":{"0.0.0.0":[
{"lsaAge":14,"advertisingRouter":"10.0.0.1","routerLinks":{
 "link0":{"neighborRouterId":"10.0.0.2","routerInterfaceAddress":"10.128.0.0","tos0Metric":10},
 "link1":{"neighborRouterId":"10.0.0.3","routerInterfaceAddress":"0.0.0.7","tos0Metric":65535},
 "link2":{"networkAddress":"10.255.0.1","networkMask":"255.255.255.255","tos0Metric":0}}},
{"lsaAge":12,"advertisingRouter":"10.0.0.2","routerLinks":{
 "link0":{"neighborRouterId":"10.0.0.1","routerInterfaceAddress":"10.128.0.1","tos0Metric":10},
 "link1":{"networkAddress":"10.128.0.0","networkMask":"255.255.255.254","tos0Metric":10},
 "link2":{"designatedRouterAddress":"10.129.0.2","routerInterfaceAddress":"10.129.0.1","tos0Metric":10}}},
{"lsaAge":3600,"advertisingRouter":"10.0.0.3","routerLinks":{
 "link0":{"designatedRouterAddress":"10.129.0.2","routerInterfaceAddress":"10.129.0.2","tos0Metric":10}}}]}}})";

inline constexpr std::string_view kIsisHostnames = R"(vrf     : default
Level  System ID      Dynamic Hostname
2      0000.0000.0002 a-very-long-name-1
2      0000.0000.0003 a-very-long-name-2
     * 0000.0000.0001 a-very-long-name-0
)";

inline constexpr std::string_view kIsisDatabase = R"(Area c:
IS-IS Level-2 link-state database:
LSP ID                  PduLen  SeqNumber   Chksum  Holdtime  ATT/P/OL
a-very-long-na.00-00 *    140   0x00000004  0xe6cc    1156    0/0/0
  Hostname: a-very-long-name-0
  Extended Reachability: 0000.0000.0002.00 (Metric: 10)
  Extended Reachability: 0000.0000.0002.00 (Metric: 30)
  Extended Reachability: 0000.0000.0003.00 (Metric: 10)
    Local Interface IP Address(es): 10.128.0.4
  IPv4 Interface Address: 10.255.0.1
  Extended IP Reachability: 10.128.0.0/31 (Metric: 30)
  Extended IP Reachability: 10.128.0.8/30 (Metric: 10)
  Extended IP Reachability: 10.255.0.1/32 (Metric: 10)

a-very-long-na.00-00      134   0x00000004  0x0fc0    1160    0/0/0
  Hostname: a-very-long-name-1
  Extended Reachability: 0000.0000.0001.00 (Metric: 30)
  Extended Reachability: 0000.0000.0001.00 (Metric: 10)

a-very-long-na.00-01      134   0x00000004  0x0fc1    1160    0/0/0
  Extended Reachability: 0000.0000.0002.03 (Metric: 10)
  Extended IP Reachability: 10.128.0.0/31 (Metric: 30)
  Extended IP Reachability: 10.128.0.8/30 (Metric: 10)

a-very-long-na.03-00       51   0x00000001  0x982d    1150    0/0/0
  Extended Reachability: 0000.0000.0002.00 (Metric: 0)
  Extended Reachability: 0000.0000.0003.00 (Metric: 0)

a-very-long-na.00-00      197   0x00000003  0x54ca    1163    0/0/1
  IS Reachability: 0000.0000.0002.03 (Metric: 10)
  IS Reachability: 0000.0000.0001.00 (Metric: 10)
  Hostname: a-very-long-name-2
  IP Reachability: 10.128.0.4/31 (Metric: 10)

0000.0000.0009.00-00       27   0x00000002  0x0000    (55)    0/0/0

    6 LSPs
)";

// Of an outer area.
inline constexpr std::string_view kOspfSummaries = R"({"summaryLinkStates":{"areas":{"0.0.0.1":[
{"lsaAge":1,"linkStateId":"10.255.0.2","advertisingRouter":"10.0.0.2","networkMask":32,"tos0Metric":0},
{"lsaAge":1,"linkStateId":"10.255.0.3","advertisingRouter":"10.0.0.2","networkMask":32,"tos0Metric":10},
{"lsaAge":3600,"linkStateId":"10.0.0.0","advertisingRouter":"10.0.0.1","networkMask":8,"tos0Metric":1}]}}})";

inline constexpr std::string_view kOspfNeighbors = R"({"neighbors":{"10.0.0.2":[
{"nbrState":"Full/-","ifaceAddress":"10.0.0.2","areaId":"0.0.0.1 [Stub]","ifaceName":"e0"},
{"nbrState":"Init/-","ifaceAddress":"10.0.0.2","areaId":"0.0.0.0","ifaceName":"e1"}]}})";

// Those of the interfaces and of the neighbours, in one.
inline constexpr std::string_view kIsisNeighbors = R"(Area core:
  Interface: e0, State: Up, Active, Circuit Id: 0x0
    Level-2 Information:
      Metric: 15, Active neighbors: 1
Area core:
 0000.0000.0007
    Interface: e0, Level: 2, State: Up, Expires in 29s
    IPv4 Address(es):
      10.0.0.7
 0000.0000.0008
    Interface: e1, Level: 2, State: Initializing, Expires in 29s
    IPv4 Address(es):
      10.0.0.8
 0000.0000.0009
    Interface: e2, Level: 2, State: Up, Expires in 29s
    IPv6 Address(es):
      fe80::9
)";

}  // namespace plantain
