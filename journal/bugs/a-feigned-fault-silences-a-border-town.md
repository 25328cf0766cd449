# Movers who feigned a fault kept a border town

Status: fixed

- **Found by a model.** 158 colluders left Ljubljana for Ashburn and stayed verified. Its six honest witnesses were refused.
- **Cause.** A seat that a fault spared, and that had a partner abroad nearby, was taken to be across the border, and not heard.
- **Fix, in version 4.** That exemption is gone.
- **Test.** `FaultsAdmitNobody.ThatMoversFeign`
- **Cost.** A few who really are across a border can get a country refused during its fault. One wild tuning case lost 16 points.
