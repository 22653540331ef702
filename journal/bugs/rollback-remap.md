+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "An instance of 2c715550 beside an upgraded switch can take a live flow for idle after that switch has been frozen."
breaks = ["B6", "D104"]
when = "During an upgrade or a rollback, a switch has this build while an instance has the last release's. The switch is frozen for long enough that its socket overflows."
effect = "UDP flows whose packets were lost there get other ports, with no error."
remedy = "Upgrade every instance before any switch, and roll the switches back first, as the runbook says."
+++

# rollback-remap: an old instance is not told of a new switch's losses

## How it showed
An independent test of the fix of [outage-remap](outage-remap.md) rolled the instances back before the switches, and froze a switch. In two runs of two, all 200 flows got other ports with no error. None did with old switches, or with new instances.

In one random run with every node upgraded and format 9 still active, ten flows were remapped in silence. The two that were looked at followed an overflow of 0.3 s and a death. That was not traced. It may be only the old bug, which lasts in part until the upgrade is finalized.

## Cause
A switch of 2c715550 holds back the watermark after its socket has overflowed, and that release's instances rely on it. This build's switch reports the loss instead, which an old instance does not read.

## What would mend it
While any instance has the old build, a switch could hold the watermark as well. The runbook's order now avoids the mixture, which is no fix.

## Tests
None. It needs the last release's program.
