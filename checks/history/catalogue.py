"""Every program that a campaign draws from, with its weight. Upgrades and deployments draw only from `WORKLOADS`."""

import workloads_control
import workloads_holding
import workloads_order
from workloads import WORKLOADS

PROGRAMS = WORKLOADS | workloads_holding.WORKLOADS | workloads_order.WORKLOADS | workloads_control.WORKLOADS
