"""What the cases are written with. It follows the documents, and shares no code with Ferry."""

from time import sleep
from time import time as now

from .faults import *
from .hosts import *
from .packets import *
from .tier import *
from .traffic import *
from .verdicts import *
