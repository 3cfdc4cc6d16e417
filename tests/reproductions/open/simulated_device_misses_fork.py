"""Runs the simulation script of this name, which is seed 7104672 reduced."""

from driver import report_simulation

report_simulation(__file__)
